// Elements are built from nodes and text, never from markup, so names that users chose stay text.

export const $ = (selector, within = document) => within.querySelector(selector);

export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

// fill replaces only the children that differ, which keeps a selection or a tooltip on the others.
export function fill(parent, ...children) {
  children.forEach((child, i) => {
    const node = typeof child === 'string' ? document.createTextNode(child) : child;
    const old = parent.childNodes[i];
    if (!old) parent.append(node);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

// segment is a part of a bar. Its width and its offset are shares of the whole.
export function segment(className, width, offset = 0) {
  const part = el('i', className);
  part.style.width = `${100 * width}%`;
  if (offset) part.style.left = `${100 * offset}%`;
  return part;
}

export const gauge = (part, text) => el('span', 'gauge', el('span', 'bar', part), text);

export const options = names => names.map(name => Object.assign(el('option'), {value: name}));
