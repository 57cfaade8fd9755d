import type { Connector } from "../connector.js";

export const compiled = await WebAssembly.compileStreaming(
  fetch(new URL("../core.wasm", import.meta.url)),
);

export function connector(): Connector {
  return {
    // A browser repeats even a POST if a connection that it had kept open is reset.
    maySendTwice: true,
    // All of its tabs share six connections to an origin that speaks HTTP/1.1.
    isScarce: true,
    async send({ origin, path, ...rest }) {
      const answer = await fetch(origin + path, { ...rest, redirect: "error", cache: "no-store" });
      return { status: answer.status, connection: "", body: chunksOf(answer) };
    },
    // A browser does not say how far a request came.
    isUnreached: () => false,
    // Nor does it let a page close a connection.
    leave: () => undefined,
    close: () => Promise.resolve(),
  };
}

/** Safari cannot iterate over a stream. */
async function* chunksOf({ body }: Response): AsyncGenerator<Uint8Array> {
  const reader = body?.getReader();
  for (let read = await reader?.read(); read?.value; read = await reader?.read()) yield read.value;
}
