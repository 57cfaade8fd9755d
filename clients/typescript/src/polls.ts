/** Long polls in turns, so that a watch of many shards leaves a browser connections to vote on. */

import pLimit from "p-limit";

const AT_ONCE = 2;
/** Each poll has a turn about this often, unless there are too many for that. */
const ROUND_MS = 1000;
const SHORTEST_WAIT_MS = 50;

/** All clients share it, as they share the connections. */
const turns = pLimit(AT_ONCE);

/** Sends `path` when its turn has come, with a shorter `wait_ms`. */
export function pollInTurn<T>(path: string, send: (path: string) => Promise<T>): Promise<T> {
  return turns(() => {
    const rivals = Math.max(AT_ONCE, turns.activeCount + turns.pendingCount);
    const waitMs = Math.max(Math.round((ROUND_MS * AT_ONCE) / rivals), SHORTEST_WAIT_MS);
    return send(path.replace(/([?&])wait_ms=\d+/, `$1wait_ms=${waitMs}`));
  });
}
