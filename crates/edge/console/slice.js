// Whose slice of a view is shown. An operator may give claims; the edge refuses them from anyone else.

import { fromJson } from "./api.js";
import { h, onText, sentence } from "./dom.js";

/** @import { Api } from "./api.js" */
/**
 * @typedef {object} Field
 * @property {string[]} path From the top of a token to the claim.
 * @property {string} name
 * @property {boolean} isList
 * @property {string} text
 */

const PREFIX = "claim.";

export class Slice {
  /** @type {Record<string, unknown> | undefined} For a request. Undefined for the token's own slice. */
  claims;
  /** @type {Field[]} The fields that gave those claims, as they then were. */
  #chosen = [];
  #fields;
  #slicedBy;
  #mistake = "";

  /**
   * @param {Api["RelationSchema"]} view
   * @param {boolean} mayChoose
   * @param {URLSearchParams} choices
   */
  constructor({ sliced_by = [] }, mayChoose, choices) {
    this.#slicedBy = sliced_by;
    this.#fields = mayChoose ? fieldsFor(sliced_by) : [];
    for (const field of this.#fields) field.text = choices.get(PREFIX + field.name) ?? "";
    this.#choose();
  }

  /** Such as "game = chess". Empty for the token's own slice. */
  get name() {
    return this.#chosen.map(({ name, text }) => `${name} = ${text}`).join(", ");
  }

  get choices() {
    return Object.fromEntries(this.#chosen.map(({ name, text }) => [PREFIX + name, text]));
  }

  /** @param {() => void} onChosen */
  view(onChosen) {
    if (!this.#slicedBy.length) return null;
    if (!this.#fields.length) return h("p.note", { id: "slice" }, `Each reader gets its own rows, by ${this.#slicedBy.join(", ")} in its token.`);
    /** @param {SubmitEvent} event */
    const onSubmit = (event) => {
      event.preventDefault();
      this.#choose();
      onChosen();
    };
    const inputs = this.#fields.map((field) => {
      const [placeholder, onInput] = [field.isList ? 'one, or ["one", "two"]' : "", onText((text) => (field.text = text))];
      return h("label", field.name, h("input", { name: PREFIX + field.name, placeholder, autocapitalize: "off", value: field.text, onInput }));
    });
    return h(
      "form",
      { id: "slice", onSubmit },
      h("p.note", "Each reader gets its own rows. To see a reader's, give the claims of its token."),
      inputs,
      h("button", "Show"),
      this.#mistake && h("p.note.mistake", { role: "alert" }, sentence(this.#mistake)),
    );
  }

  /** As in `--claim`, a value is text unless it starts as a JSON list, object or string does. A mistake changes nothing. */
  #choose() {
    const given = this.#fields.filter(({ text }) => text).map((field) => ({ ...field }));
    // Without a prototype, so that a claim may have any name.
    const claims = Object.create(null);
    for (const { path, name, text } of given) {
      const parent = path.slice(0, -1).reduce((object, step) => (object[step] ??= Object.create(null)), claims);
      try {
        parent[path[path.length - 1]] = /^[[{"]/.test(text) ? fromJson(text) : text;
      } catch {
        this.#mistake = `\`${name}\` is not JSON; write a list as \`["red", "blue"]\``;
        return;
      }
    }
    [this.claims, this.#chosen, this.#mistake] = [given.length ? claims : undefined, given, ""];
  }
}

/**
 * One field for each claim, but for those that are part of another.
 * @param {string[]} slicedBy Each is SQL: `auth.uid()`, or as in `auth.jwt()->'app'->>'game'`.
 * @returns {Field[]}
 */
function fieldsFor(slicedBy) {
  const all = slicedBy.map((sql) => {
    const steps = [...sql.matchAll(/(->>?)'((?:[^']|'')*)'/g)];
    const path = steps.length ? steps.map((step) => step[2].replaceAll("''", "'")) : ["sub"];
    return { path, name: path.join("."), isList: steps.at(-1)?.[1] === "->", text: "" };
  });
  all.sort((a, b) => a.path.length - b.path.length);
  return all.filter((field, place) => !all.slice(0, place).some(({ path }) => path.every((step, depth) => step === field.path[depth])));
}
