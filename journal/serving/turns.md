# Whose turn it is in a shard

> A shard's turns go by credential, then committee, then member.

A shard's leader shared costly work by committee and then by member. A review found two ways round that.

| A tenant, within its rate | Another got | Cause |
|---|---|---|
| Sent archived references again, 20,000 a second | 3 to 8 of its own opened again in 10 s, against 180 | A batch reads the archive for only four references, and those waited in one line |
| Listed 15,000 parked proposals | Its alarm in 1 list of 9 | Every list that names no committee had one turn, whoever sent it |

## Who pays

| Option for a list that names no committee | Verdict |
|---|---|
| By the key that it asks about | Keys can be invented |
| By its scope, which already travels with it | Two credentials that may read everything would share a turn |
| **By its credential's name** | Chosen. A read now carries that, where a node has several credentials |

That makes three levels: the tenant, the committee, and the member or kind of request. A write's tenant is the credential that founded its committee, which the log already records, so
votes carry nothing new. Before, a tenant with 1,000 committees had 1,000 turns. Lists of alarms are a kind of their own, so not even their own credential's other lists hide them.
With one credential the top level has one lane, and nothing changes.

## Which queues take turns

Turns cost several tree operations for each request, and at the peak every open may have a reference. So a request takes them only if it has to wait.

| Queue | Order |
|---|---|
| Costly requests, reads of the disk, woken streams | Turns, as before |
| References that need the archive | Turns |
| References for the index | As they came, while the next batch has room; the rest take turns |
| Votes and small requests; opens that wait for the witnesses | As they came, since one step takes them all |

A full queue sheds from whoever has most. Two used to refuse the newcomer, whoever that was.
