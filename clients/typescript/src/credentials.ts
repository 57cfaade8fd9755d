/** The authorities and the token of a client, which follow the files that they came from. */

import { type Cluster, type Credentials, READ_FILES } from "./cluster.js";
import { Invalid } from "./errors.js";

export class FollowedCredentials {
  readonly #given: Cluster;
  #current: Credentials;

  constructor(cluster: Cluster) {
    this.#given = { ...cluster };
    this.#current = checked(cluster);
  }

  get ca(): string | undefined {
    return this.#current.ca;
  }

  get token(): string | undefined {
    return this.#current.token;
  }

  /** Reads the files again. What the program has put in the place of a file's content stays. */
  follow(): void {
    const { ca, token, [READ_FILES]: files } = this.#given;
    if (!files) return;
    try {
      const found = files.again();
      this.#current = checked({
        ca: ca === files.first.ca ? found.ca : ca,
        token: token === files.first.token ? found.token : token,
      });
    } catch {
      // A file that is being replaced is read again after the next failure.
    }
  }
}

function checked({ ca, token }: Credentials): Credentials {
  if (token !== undefined && !/^[ -~]+$/.test(token.trim())) {
    throw new Invalid("the token is not ASCII text");
  }
  return { ca, token: token?.trim() };
}
