# Y385: a true renewal by the same root was refused

**Found by** a model that tested [the fix for machines with no list of authorities](m40-a-reload-takes-another-hosts-certificate.md#with-no-list-of-authorities), with 21 renewals by OpenSSL on a running node.

**How it showed.** With no `ca.pem`, a reload refused a renewal if only one of the two certificates named its authority's key. OpenSSL 1.1's `x509 -req` names none, and that of 3.0 does. It also refused a leaf that bears its root's name. The old certificate would then have run out.

**Cause.** A missing key identifier counted as another key. And any certificate whose issuer had its own name was taken for self-signed.

**Fix.** Two authorities of one name differ only if both keys are named and differ. A certificate that names another key as its authority's is not self-signed.

**Test.** Four more cases in `with_no_list_of_authorities_a_successor_must_have_one_in_common`. A running node now takes every true renewal of the 21.

**Cost.** With no `ca.pem`, another root of the same name now passes if either certificate names no key. Before, it passed only if neither did.

**Left.** With no `ca.pem`, a renewal whose file lacks its intermediate, or has a wrong one, is taken, and clients then refuse the node. Listing the root in `ca.pem` prevents that. A node also takes a leaf of a leftover `ca.pem` that its clients do not trust, and a self-signed certificate with the same key, which OpenSSL's clients refuse if they list only the old one.
