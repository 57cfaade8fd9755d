# T9 and T11: two places where the simulator had given way

**Found by** a model that read the history from 0.7.0 to 0.8.0.

**T9.** After one seed had failed, the last stage started every node before it vetted the stores. So no seed upgraded a fleet beside a dead node.
Half of the runs now leave such a node dead for the first ten seconds of the vetting. Every store must then pass, with nothing set aside.
The wait itself stays: a segment that [only its peers can vouch for](../../storage/bugs/b23-another-nodes-file.md#withheld-until-it-is-vouched-for) needs the answer of each.

**T11.** The judge excused a log that was given up whenever no sound entry preceded the hole. It now also takes the term of the last checkpoint before the hole's end, and excuses nothing that this proves.

Neither has a test of its own.
