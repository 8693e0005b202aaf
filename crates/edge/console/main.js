// Signing in and out. The token lives for as long as this tab does.

import { h, redraw, remember, sentence, show } from "./dom.js";
import { brand, frame } from "./frame.js";
import { Session } from "./session.js";

const TOKEN = "driftwood-token";

/** @type {Session | null} All that was learnt with a token is in here, and goes with it. */
let session = null;

addEventListener("hashchange", follow);
addEventListener("resize", redraw);
// What is shown grows old even when nothing happens.
setInterval(redraw, 250);
follow();

function follow() {
  // What follows # is never sent anywhere. It is not left in the address either.
  const link = new URLSearchParams(location.hash.slice(1));
  const token = link.get("token");
  if (token !== null) {
    history.replaceState(null, "", `#${link.get("page") ?? ""}`);
    return signIn(token);
  }
  if (session) return session.route();
  const kept = sessionStorage.getItem(TOKEN);
  return kept ? signIn(kept) : signOut();
}

/** @param {string} pasted */
function signIn(pasted) {
  const linked = new URLSearchParams(pasted.split("#")[1]).get("token");
  const token = (linked ?? pasted).trim().replace(/^bearer\s+/i, "");
  const stranger = token.match(/[^\w.~+/=-]/u)?.[0];
  if (stranger) return signOut(`no token has “${stranger}” in it, so this one was cut short or changed; copy it again`);
  if (!token) return signOut("the token is empty");
  session?.close();
  sessionStorage.setItem(TOKEN, token);
  const opened = (session = new Session(token, signOut));
  show(() => frame(opened, () => signOut()));
}

/** @param {string} [reason] */
function signOut(reason) {
  if (session) remember({});
  session?.close();
  session = null;
  sessionStorage.removeItem(TOKEN);
  /** @param {SubmitEvent & { currentTarget: HTMLFormElement }} event */
  const onSubmit = (event) => {
    event.preventDefault();
    signIn(String(new FormData(event.currentTarget).get("token")));
  };
  const field = { id: "token", name: "token", type: "password", required: true, placeholder: "Token", "aria-label": "Token" };
  show(() =>
    h(
      "form.card.entrance",
      { onSubmit },
      brand(),
      h("p.note", "Paste a token, or run ", h("code", "driftwood console"), " for a link."),
      h("input", field),
      reason && h("p.note.mistake", { id: "refusal", role: "alert" }, sentence(reason)),
      h("button.primary", "Sign in"),
    ),
  );
  document.getElementById("token")?.focus();
}
