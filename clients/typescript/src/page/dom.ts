/** Builds elements. Nothing here parses markup, so whatever anyone has written stays text. */

import { Unknown, messageOf } from "../errors.js";

export type Content = Node | string | false | null | undefined | readonly Content[];
export type Tone = "good" | "warn" | "bad";

/** What has not been read in this time is called unknown, though the client goes on trying. */
export const LATE_AFTER_MS = 4000;

const nodesOf = (content: Content): (Node | string)[] =>
  Array.isArray(content) ? content.flatMap(nodesOf) : content ? [content as Node | string] : [];

export function el<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<HTMLElementTagNameMap[Tag]>,
  ...content: Content[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  fill(element, content);
  return element;
}

export function fill(element: Element, ...content: Content[]): void {
  element.replaceChildren();
  for (const node of nodesOf(content)) element.append(node);
}

export const heading = (...content: Content[]) => el("h1", { tabIndex: -1 }, content);
export const para = (...content: Content[]) => el("p", {}, content);
export const small = (...content: Content[]) => el("small", {}, content);
export const buttons = (...content: Content[]) => el("div", { className: "buttons" }, content);
/** A browser's translation must not change what is signed. */
export const code = (...content: Content[]) => el("code", { translate: false }, content);

export const notice = (tone: Tone, ...content: Content[]) =>
  el("p", { className: `notice ${tone}` }, content);

export const card = (title: string, ...content: Content[]) =>
  el("section", { className: "card" }, el("h2", {}, title), content);

export const folded = (title: string, ...content: Content[]) =>
  el("details", { className: "card" }, el("summary", {}, title), content);

export const list = (rows: Content[]) =>
  el(
    "ul",
    { translate: false },
    rows.map((it) => el("li", {}, it)),
  );

export function facts(all: Record<string, Content>): HTMLElement {
  const row = ([name, value]: [string, Content]) =>
    value && [el("dt", {}, name), el("dd", { translate: false }, value)];
  return el("dl", {}, Object.entries(all).map(row));
}

const TIME = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export const time = (ms: number) =>
  isNaN(new Date(ms).getTime()) ? "the far future" : TIME.format(ms);
export const count = (number: number, noun: string) =>
  `${number} ${noun}${number === 1 ? "" : "s"}`;
/** The core writes `2days`, as the command line reads it. */
export const spaced = (text: string) => text.replace(/\b(\d+)(days?)\b/g, "$1 $2");
export const sentence = (text: string) =>
  text.replace(/^./, (it) => it.toUpperCase()).replace(/\.?$/, ".");

export function trouble(error: unknown): HTMLElement {
  if (error instanceof DOMException && error.name === "NotAllowedError") {
    return notice("warn", "Nothing was signed. The passkey was cancelled, or did not verify you.");
  }
  if (error instanceof Unknown && error.details.refusal === "forbidden") {
    return notice(
      "bad",
      "Your access token may not send this. Ask for one that can.",
      small(error.message),
    );
  }
  if (error instanceof Unknown) {
    const doubt = error.request && " What you signed may have counted. It is safe to try again.";
    // In a browser, each refusal that can clear comes like this.
    const isUnsettled = error.request && error.code === "unsettled";
    const what = isUnsettled
      ? "The service refuses this for now."
      : "The service has not answered.";
    return notice("warn", what, doubt, small(error.message));
  }
  // A wallet's errors are plain objects.
  return notice("bad", sentence(messageOf((Object(error) as Partial<Error>).message ?? error)));
}

/** Runs what buttons ask for, one at a time, and says what went wrong. */
export class Desk {
  readonly status = el("div", { role: "status", tabIndex: -1 });

  button(label: string, className: string, work: () => Promise<void> | void) {
    return el("button", { type: "button", className, onclick: () => void this.run(work) }, label);
  }

  /** One field, with a button that Enter presses. */
  form(label: string, input: HTMLInputElement, action: string, work: () => Promise<void> | void) {
    const onsubmit = () => (void this.run(work), false);
    const submit = el("button", { className: "main" }, action);
    return el("form", { onsubmit }, el("label", {}, label, input), buttons(submit));
  }

  tell(...content: Content[]): void {
    fill(this.status, content);
    this.status.focus();
  }

  async run(work: () => Promise<void> | void): Promise<void> {
    const view = this.status.parentElement;
    if (!view || view.ariaBusy) return;
    view.ariaBusy = "true";
    fill(this.status);
    try {
      await work();
    } catch (error) {
      this.tell(trouble(error));
    } finally {
      view.ariaBusy = null;
    }
  }
}
