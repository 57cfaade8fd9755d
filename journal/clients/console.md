# The console's long lists, and new alarms

> A key's page reads its whole inbox, and only new alarms stick.

## A key's page reads its whole inbox

The API lists by an id's stamp, one shard at a time, and the page wants the soonest deadline first. It read
100 items of each shard. In a review, behind 1,100 open decisions, it listed 129 of 1,142, without the most
urgent or any of four other committees.

| Option | For | Against |
|---|---|---|
| A list by deadline in the API | One small read at any size | A second order of every open decision in each shard, for one page. A flood with short lives would still bury other committees |
| Read all pages in the browser | Exact order and counts, and no change to the service | The cost follows the inbox |

We read all pages, as `quorate inbox` does. A button for each committee, with its count, keeps a flood from
burying the rest. The page rests a millisecond for each decision that it read, so an open tab reads at most
1,000 a second. It stops after 50 pages of a shard, says that the rest may be more urgent, and gives the command.
We tested 1,031 decisions, and the cut only with altered replies. If inboxes of 50,000 prove common, take the first option.

With no quorum the page asked each shard, three at a time, and waited for each to fail. Its list of proposals
already learns in one read which shards answer, so it now asks only those. The test of that page went from 15.2 s to 4.5 s.

## A new alarm stays on the screen

Back restored a place below the alarms, which hid one that had come meanwhile. So did simply reading far down a page.
Going to the top loses the reader's place. Alarms that always stick take over a quarter of a phone's screen,
for as long as a time lock runs. So they stick only while one of them is new: it was not there when the reader was last
at the top of that page.

## An ended item can change

The list of ended items read each once, since outcomes are final. A clearance is not, so that would have shown a
held approval as plain "approved" on any page that was open before the freeze. They are now read again under each new epoch.

## An id comes before a reference

One field takes both, and an opener chooses its reference, so it could copy another decision's id. Hex of 12 or 80 digits,
as we print ids, is tried as an id first. Other hex is tried as a reference first, since a hash is a likely
reference, and finding the start of an id may take hundreds of reads.

## Seven small faults (Y35)

| Fault | Cause | Now |
|---|---|---|
| A link to the page itself stopped alarms from sticking | The browser fires `popstate` and no `hashchange`, so the page never arrived again | It compares the address |
| A slow token never loaded a busy page | Every refresh sent all its reads at once, and any refusal failed their card | A read that the rate refuses waits for a turn, and each refusal spaces the turns further |
| A cancelled wait vanished | The banner lists only what is open | It asks what became of each wait that has left the list, and says so until that is dismissed |
| A gap from before the founding was shown | Gaps are the shard's | They are left out. A loss still gets a quiet line, since a fast clock may have dated the founding too late |
| An accusation was not shown | It is part of the nonce | It is named. Over plain HTTP from another machine a browser has no SHA-256, so there only its fingerprint is |
| A pinned alarm covered "Out of date" | Both stuck to the top | The alarm sticks below it |
| An approval showed no time | No view has one | It asks for the certificate with the times of its votes |
