# P53: `signer --trust-policy` waived doubts that its policy had never been shown

**Found by** a tester, a model that did not write the code, with no fault.

**How it showed.** Carol had opened 20 decisions, and was removed. The policy took 4 s, and abstained for a retired opener. It was told `opener_retired: false` of 16, eight of them after the removal had been reported. The signer approved those, and they were paid.

**Cause.** The input was made before the wait for a job. After the policy's answer the signer read the new epoch, saw the doubt, and waived it as the policy's business.

**Fix.** If the doubts after the answer are not those of the input, the decision is judged anew.

**Not taken.** Making the input once the job is in hand would leave the time in which the policy runs. A committee whose shard is away would also keep a job from the others.

**Test.** `a_trusted_policy_is_asked_again_if_the_opener_left_after_its_input_was_made` failed before. The tester's script now has none of the 20 approved.

**Cost.** A policy is asked again about a doubtful decision if its committee rotates meanwhile.
