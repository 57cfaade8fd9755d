/** What the client needs of its host's HTTP. `#host` is `node/host.ts` or `browser/host.ts`. */
export interface Connector {
  /** Whether one `send` can reach the server twice, and show only the second answer. */
  readonly maySendTwice: boolean;
  /** Whether it has so few connections that requests which wait for news must take turns. */
  readonly isScarce: boolean;
  /** It follows no redirect, and uses no cache. */
  send(request: HttpRequest): Promise<HttpAnswer>;
  /** Whether this failure of `send` is sure to have sent nothing. */
  isUnreached(error: unknown): boolean;
  /** Sends nothing more on the connections that it has there. A balancer may choose another node. */
  leave(origin: string): void;
  close(): Promise<void>;
}

export interface HttpRequest {
  origin: string;
  path: string;
  method: "GET" | "POST";
  headers: Record<string, string>;
  body: string | null;
  signal: AbortSignal;
}

export interface HttpAnswer {
  status: number;
  /** The header `Connection`, if the host shows it. */
  connection: string;
  body: AsyncIterable<Uint8Array>;
}
