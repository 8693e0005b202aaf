// Why a view has a row, or lacks it. The answer follows the data for as long as it is open.

import { Refusal, call, typed } from "./api.js";
import { card, fill, h } from "./dom.js";
import { counted } from "./format.js";

export function whyCard(poller, view) {
  const columns = view.columns.slice(0, view.key_len);
  const fields = columns.map(({ name }) => h("input", { placeholder: name, ariaLabel: name }));
  const answer = h("", { id: "why" }, h("p.note", "Give a key, also of a row that is not showing."));
  let key = null;

  const refresh = poller.every(2000, () => key && ask(view, key), (why) => fill(answer, explanation(view, why)));
  const onsubmit = (event) => {
    event.preventDefault();
    const given = fields.findLastIndex((field) => field.value) + 1;
    key = columns.slice(0, given).map((column, place) => typed(column, fields[place].value));
    refresh();
  };
  const form = h("form", { id: "ask", onsubmit }, fields, h("button.primary", "Why?"));
  return {
    element: card("Why is it showing, or not?", null, form, answer),
    ask(chosen) {
      key = chosen;
      fields.forEach((field, place) => (field.value = key[place]?.rawJSON ?? key[place]));
      refresh();
    },
  };
}

async function ask(view, key) {
  try {
    return await call("why", { view: view.name, key });
  } catch (error) {
    if (error instanceof Refusal && error.code !== "unauthorized") return { mistake: error.message };
    throw error;
  }
}

function explanation(view, why) {
  if (why.mistake) return h("p.note.mistake", why.mistake);
  return [
    h(why.showing ? ".banner.good" : ".banner.warn", h("strong", `${why.showing ? "In" : "Not in"} ${view.name}`)),
    why.trails.map(trail),
    why.trails_left_out > 0 && h("p.note", `And ${counted(why.trails_left_out, "more way")}.`),
    why.cut_short && h("p.note", "Too many rows bear on this to look at them all. Give more of the key."),
  ];
}

function trail({ reasons }) {
  const line = ({ holds, text, examples }) => h(holds ? "li.for" : "li.against", text, examples.map(trail));
  return h("ul.trail", reasons.map(line));
}
