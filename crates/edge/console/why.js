// Why a view has a row, or lacks it. The answer follows the data for as long as it is open.

import { Refusal, Unreachable, typed } from "./api.js";
import { banner, card, h, lack, onText, redraw, sentence } from "./dom.js";
import { counted } from "./format.js";
import { Poll } from "./poll.js";

/** @import { Api, Edge, Value } from "./api.js" */
/** @import { Content } from "./dom.js" */

export class WhyCard {
  #name;
  #columns;
  #poll;
  /** @type {string[]} What is in the fields. */
  #texts;
  /** @type {Value[] | null} What is being asked about. */
  #key = null;

  /**
   * @param {Edge} edge
   * @param {Api["RelationSchema"]} view
   */
  constructor(edge, view) {
    this.#name = view.sliced_by?.length ? `this token's slice of ${view.name}` : view.name;
    this.#columns = view.columns.slice(0, view.key_len);
    this.#texts = this.#columns.map(() => "");
    this.#poll = new Poll(() => 2000, (signal) => edge.call("why", signal, { view: view.name, key: this.#key }));
  }

  /** @param {Value[]} key Or its first columns. */
  ask(key) {
    this.#key = key;
    this.#texts = this.#columns.map((_, place) => (key[place] === null ? "NULL" : String(key[place] ?? "")));
    this.#poll.startAfresh();
    redraw();
  }

  close() {
    this.#key = null;
    this.#poll.stop();
  }

  view() {
    const fields = this.#columns.map(({ name }, place) => {
      const onInput = onText((text) => (this.#texts[place] = text));
      return h("input", { placeholder: name, "aria-label": name, autocapitalize: "off", value: this.#texts[place], onInput });
    });
    /** @param {SubmitEvent} event */
    const onSubmit = (event) => {
      event.preventDefault();
      const given = this.#texts.findLastIndex((text) => text) + 1;
      this.ask(this.#columns.slice(0, given).map((column, place) => this.#valueAt(column, place)));
    };
    const onClick = () => {
      this.close();
      redraw();
    };
    const close = this.#key && h("button.quiet", { id: "close", onClick }, "Close");
    const form = h("form", { id: "ask", onSubmit }, fields, h("button.primary", "Why?"));
    return h(this.#key ? "aside.open" : "aside", card("Why is it showing, or not?", close, form, h("", { id: "why" }, this.#answer())));
  }

  /**
   * A field that still shows what was last asked means that again, be it NULL or that word.
   * @param {Api["ColumnSchema"]} column
   * @param {number} place
   */
  #valueAt(column, place) {
    const text = this.#texts[place];
    return column.nullable && text.toUpperCase() === "NULL" && this.#key?.[place] !== text ? null : typed(column, text);
  }

  #answer() {
    const { answer: why, error, isOld } = this.#poll;
    if (!this.#key) return h("p.note", "Give a key, also of a row that is not showing.");
    if (this.#key.length === 0 && this.#columns.length > 0) return h("p.note.mistake", "Give a key.");
    if (error instanceof Refusal) return h("p.note.mistake", sentence(error.message));
    if (error && !(error instanceof Unreachable)) throw error;
    if (!why) return h("p.note", "Asking…");
    const subject = this.#key.map((value, place) => `${this.#columns[place]?.name} = ${value ?? "NULL"}`).join(", ");
    return h(
      isOld || lack(why) ? ".old" : "",
      banner(why.showing && !why.caveat ? "good" : "warn", `${why.showing ? "In" : "Not in"} ${this.#name}`, subject),
      lack(why),
      why.caveat && h("p.note", why.caveat),
      why.trails.map(trail),
      why.trails_left_out > 0 && h("p.note", `And ${counted(why.trails_left_out, "more way")}.`),
      why.cut_short && h("p.note", "Too many rows bear on this to look at them all. Give more of the key."),
    );
  }
}

/**
 * @param {Api["Trail"]} trail
 * @returns {Content}
 */
function trail({ reasons }) {
  return h("ul.trail", reasons.map(({ holds, text, examples }) => h(holds ? "li.for" : "li.against", text, examples.map(trail))));
}
