// Every string reaches the document as text, because robots and other people supply many of them.

/**
 * @template {HTMLElement} [Type=HTMLElement]
 * @param {ParentNode} parent
 * @param {string} selector
 */
export function findElement(parent, selector) {
  return /** @type {Type} */ (parent.querySelector(selector));
}

/** @param {string} id Of a template in index.html. */
export function cloneTemplate(id) {
  const template = /** @type {HTMLTemplateElement} */ (document.getElementById(id));
  return /** @type {HTMLElement} */ (template.content.children[0].cloneNode(true));
}

/** @typedef {"good" | "idle" | "warning" | "bad"} Level It selects a color. */

/**
 * Leaves an unchanged text alone, so that a screen reader does not repeat it.
 * @param {ParentNode} parent
 * @param {string} selector
 * @param {string} text
 * @param {Level} [level]
 */
export function setText(parent, selector, text, level) {
  const element = findElement(parent, selector);
  if (element.textContent !== text) {
    element.textContent = text;
  }
  if (level !== undefined && element.dataset.level !== level) {
    element.dataset.level = level;
  }
}

/** @param {number | undefined} durationMs */
export function formatDuration(durationMs) {
  if (durationMs === undefined || !Number.isFinite(durationMs)) {
    return "–";
  }
  return durationMs < 1000 ? `${Math.ceil(durationMs)} ms` : `${(durationMs / 1000).toFixed(1)} s`;
}

export function isDialogOpen() {
  return document.querySelector("dialog[open]") !== null;
}

/** @param {string} text */
export function capitalizeText(text) {
  return text.charAt(0).toUpperCase() + text.slice(1);
}
