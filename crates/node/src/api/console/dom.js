// Making elements, and bringing a page up to date without disturbing the focus. Text is never parsed as HTML.

function make(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null && value !== false) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const h = (tag, attributes = {}, ...children) => make(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  make(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const identity = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

/** Makes the children of `shown` like those of `wanted`. An element with the same tag and `data-key` is kept. */
export function patch(shown, wanted) {
  const needed = new Set([...wanted.childNodes].map(identity));
  [...shown.childNodes].filter((old) => !needed.has(identity(old))).forEach((old) => old.remove());
  let old = shown.firstChild;
  for (const next of [...wanted.childNodes]) {
    if (old && identity(old) === identity(next)) {
      update(old, next);
      old = old.nextSibling;
    } else {
      shown.insertBefore(next, old);
    }
  }
  while (old?.nextSibling) old.nextSibling.remove();
  old?.remove();
}

function update(old, next) {
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== next.data) old.data = next.data;
    return;
  }
  old.getAttributeNames().forEach((name) => next.hasAttribute(name) || old.removeAttribute(name));
  for (const { name, value } of next.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  // A form writes its own output.
  if (old.nodeName !== "OUTPUT") patch(old, next);
}
