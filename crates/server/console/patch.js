// Brings the page up to date by changing only what differs, so that the reader's focus, selection
// and scroll position stay where they are.

/** Nodes of the same kind, in the same order, are taken for the same node. */
const kindOf = (/** @type {Node} */ node) =>
  node instanceof HTMLElement
    ? `${node.tagName} ${node.classList[0] ?? ""} ${node.dataset.key ?? ""}`
    : node.nodeName;

/**
 * Makes the children of `shown` like those of `wanted`. A node that stays keeps its event handlers.
 * @param {Node} shown
 * @param {Node} wanted
 */
export function patch(shown, wanted) {
  const unclaimed = Map.groupBy([...shown.childNodes], kindOf);
  const children = [...wanted.childNodes].map((child) => {
    const kept = unclaimed.get(kindOf(child))?.shift();
    if (kept && !kept.isEqualNode(child)) update(kept, child);
    return kept ?? child;
  });
  // Moving a node takes its focus, so what goes is removed first.
  for (const gone of [...unclaimed.values()].flat()) gone.remove();
  /** @type {ChildNode | null} */
  let place = shown.firstChild;
  for (const child of children) {
    if (child === place) place = child.nextSibling;
    else shown.insertBefore(child, place);
  }
}

/**
 * @param {Node} shown
 * @param {Node} wanted
 */
function update(shown, wanted) {
  if (!(shown instanceof Element && wanted instanceof Element)) {
    shown.nodeValue = wanted.nodeValue;
    return;
  }
  for (const { name, value } of wanted.attributes) {
    if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  for (const name of shown.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
  }
  patch(shown, wanted);
}
