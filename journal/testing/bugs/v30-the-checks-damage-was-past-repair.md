# V30: the independent check's own damage could be past repair

> Eight random wrong bytes in every file sometimes spoilt both copies of one record. The node rightly exited, and the check called that a failure.

## How we knew

The last check of 0.9.0 once found a node dead after `spoil_minority`, and its log was not kept. A study then repeated that fault's damage on one node of five. It ended 3 of 100 starts on a young store, and none of 100 when the twins were spared.
We repeated that on 0.9.0: 6 of 200 starts ended, each saying that neither a segment nor its twin had a batch. That this was the cause of the first dead node remains a guess.

Promise D covers only damage that leaves each record one good copy, so the fault was in the check.

## Options

| Option | Why it won or lost |
|---|---|
| Spare the twins | The check would no longer test their repair |
| Damage either a segment or its twin | It would no longer test two files that must each be mended from the other |
| Allow the node to exit if it says "past repair" | A node that gave up too easily would pass |
| **Draw the twin's wrong bytes from the records that its segment has not lost** | Chosen. It leaves out only what the store's notes call past repair |

A segment loses a record only to two wrong bytes outside its entries, since one is corrected and entries come from peers. The rule applies only while the segment is open, since a sealed one is repaired from peers.
Each file still gets eight wrong bytes, and they are now distinct, where two flips of one byte could cancel out. With this damage, none of 600 starts of 0.9.0 ended.

A second model checked that the new damage is as strict. It noticed that this release adds rolls, which have three copies and which no peer has. So one copy of each roll now stays sound.
`audit/tests/test_damage.py` shows both that the fatal cases are never drawn, and that their neighbours still are.
