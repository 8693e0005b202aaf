// Signing in, the frame around the pages, and which page the address names.

import { Refusal, call, session } from "./api.js";
import { clusterPage } from "./cluster.js";
import { dataPage } from "./data.js";
import { dataflowPage } from "./dataflow.js";
import { fill, h } from "./dom.js";
import { Poller } from "./poll.js";

const brand = () => h(".brand", h("img", { src: "logo.svg", alt: "" }), "Driftwood");
let poller = null;

addEventListener("hashchange", open);
open();

function open() {
  poller?.stop();
  // What follows # is never sent anywhere. It is not left in the address either.
  if (location.hash.startsWith("#token=")) {
    session.open(location.hash.slice("#token=".length));
    history.replaceState(null, "", "#cluster");
  }
  if (!session.token()) return signIn();

  const [nav, notice, page] = [h("nav"), h("", { id: "notice", role: "alert" }), h(".page")];
  fill(document.body, h(".frame", nav, h("main", notice, page)));
  poller = new Poller((error) => {
    if (error?.code === "unauthorized") return signIn(error.message);
    const text = error instanceof Refusal ? error.message : "This edge does not answer. What is shown may be out of date.";
    fill(notice, error && h(".banner.bad", text));
  });
  let fingerprint = null;
  poller.every(5000, () => call("schema"), (schema) => {
    if (fingerprint && fingerprint !== schema.fingerprint) return open();
    if (fingerprint) return;
    fingerprint = schema.fingerprint;
    const relations = schema.relations.filter((relation) => relation.readable);
    fill(nav, menu(relations));
    fill(page, choosePage(relations));
  });
}

function choosePage(relations) {
  const relation = relations.find(({ name }) => location.hash === `#data/${name}`);
  if (relation) return dataPage(poller, relation);
  return location.hash === "#dataflow" ? dataflowPage(poller) : clusterPage(poller);
}

function menu(relations) {
  const link = (href, text) => h("a", { href, ariaCurrent: href === (location.hash || "#cluster") ? "page" : null }, text);
  const group = (title, isView) => {
    const members = relations.filter(({ kind }) => (kind === "view") === isView);
    return members.length > 0 && [h("h3", title), members.map(({ name }) => link(`#data/${name}`, name))];
  };
  const leave = h("button.quiet", { onclick: () => signIn() }, "Sign out");
  return [
    brand(),
    link("#cluster", "Cluster"),
    link("#dataflow", "Dataflow"),
    group("Variables", false),
    group("Views", true),
    h("footer", h("code", location.host), leave),
  ];
}

function signIn(reason) {
  poller?.stop();
  session.close();
  const token = h("input", { id: "token", type: "password", required: true, placeholder: "Token", ariaLabel: "Token" });
  const onsubmit = (event) => {
    event.preventDefault();
    session.open(token.value);
    open();
  };
  const help = h("p.note", "Paste a token, or run ", h("code", "driftwood console"), " for a link.");
  const mistake = reason && h("p.note.mistake", { id: "refusal" }, reason);
  fill(document.body, h("form.card.entrance", { onsubmit }, brand(), help, token, mistake, h("button.primary", "Sign in")));
  token.focus();
}
