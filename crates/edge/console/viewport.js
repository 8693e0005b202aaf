// Shows a large sheet whole, or zoomed in. It scrolls as anything else does, and also by dragging.

import { h, redraw } from "./dom.js";

/** @import { Content } from "./dom.js" */
/** @typedef {{ width: number, height: number }} Size */

const SCALE_MAX = 2;
/** A sheet opens whole, unless its text would then be smaller than this. */
const SCALE_READABLE = 0.85;
const STEP = 1.4;
/** What the page needs below the viewport, and the least height that is left to it. */
const [BELOW_PX, HEIGHT_MIN_PX] = [76, 320];

export class Viewport {
  /** @type {{ current: HTMLElement | null }} */
  #element = { current: null };
  /** @type {number | null} Null to fit, whatever the window's size. */
  #zoom = SCALE_READABLE;
  #fit = 1;
  #isNew = true;

  get #scale() {
    return Math.max(this.#zoom ?? 0, this.#fit);
  }

  /** For another sheet. */
  reopen() {
    [this.#zoom, this.#isNew] = [SCALE_READABLE, true];
  }

  #fitWhole() {
    this.#zoom = null;
    redraw();
  }

  controls() {
    const isFitted = this.#scale === this.#fit;
    return h(
      ".zoom",
      !isFitted && h("span.note", "Drag to see the rest "),
      h("button", { id: "zoom-out", "aria-label": "Zoom out", disabled: isFitted, onClick: () => this.#zoomBy(1 / STEP) }, "−"),
      h("button", { id: "zoom-in", "aria-label": "Zoom in", disabled: this.#scale >= SCALE_MAX, onClick: () => this.#zoomBy(STEP) }, "+"),
      h("button", { id: "fit", disabled: isFitted, onClick: () => this.#fitWhole() }, "Fit"),
    );
  }

  /**
   * @param {Size} size
   * @param {Content} content
   * @param {number | null} startX Where along its top edge the sheet opens. Null while it is empty.
   */
  view({ width, height }, content, startX) {
    const bounds = this.#element.current?.getBoundingClientRect() ?? new DOMRect(0, 0, width, 0);
    const room = Math.max(innerHeight - (bounds.top + scrollY) - BELOW_PX, HEIGHT_MIN_PX);
    this.#fit = Math.min(1, Math.floor(bounds.width) / width, room / height);
    const scale = this.#scale;
    if (this.#isNew && startX !== null) {
      this.#isNew = false;
      requestAnimationFrame(() => this.#element.current?.scrollTo(startX * scale - bounds.width / 2, 0));
    }
    const sheet = h(".sheet", { style: { width: `${width}px`, height: `${height}px`, transform: `scale(${scale})` } }, content);
    const scaled = h(".scaled", { style: { width: `${Math.floor(width * scale)}px`, height: `${Math.floor(height * scale)}px` } }, sheet);
    /** @param {WheelEvent} event A trackpad's pinch comes as this too. */
    const onWheel = (event) => {
      if (!event.ctrlKey && !event.metaKey) return;
      event.preventDefault();
      this.#zoomBy(STEP ** Math.max(-1, Math.min(1, -event.deltaY / 60)), event);
    };
    /** @param {PointerEvent} event */
    const onPointerMove = ({ pointerType, buttons, movementX, movementY }) => {
      if (pointerType === "mouse" && buttons === 1) this.#element.current?.scrollBy(-movementX, -movementY);
    };
    const properties = { id: "graph", ref: this.#element, tabindex: 0, style: { maxHeight: `${room}px` }, onWheel, onPointerMove };
    return h(scale > this.#fit ? ".viewport.zoomed" : ".viewport", properties, scaled);
  }

  /**
   * What is under `pointer`, or else in the middle, stays where it is.
   * @param {number} factor
   * @param {MouseEvent} [pointer]
   */
  #zoomBy(factor, pointer) {
    const [element, scaled] = [this.#element.current, this.#element.current?.firstElementChild];
    if (!element || !scaled) return;
    const [frame, before] = [element.getBoundingClientRect(), scaled.getBoundingClientRect()];
    const [x, y] = pointer ? [pointer.clientX, pointer.clientY] : [frame.x + frame.width / 2, frame.y + frame.height / 2];
    const wanted = Math.min(this.#scale * factor, SCALE_MAX);
    this.#zoom = wanted > this.#fit * 1.01 ? wanted : null;
    redraw();
    const after = scaled.getBoundingClientRect();
    const grown = after.width / before.width;
    element.scrollBy(after.x + (x - before.x) * grown - x, after.y + (y - before.y) * grown - y);
  }
}
