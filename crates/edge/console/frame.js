// What surrounds every page: the menu, and the notice that the page cannot be trusted.

import { Refusal, Unreachable } from "./api.js";
import { banner, card, h, sentence } from "./dom.js";
import { duration } from "./format.js";

/** @import { Content } from "./dom.js" */
/** @import { Session } from "./session.js" */

const OTHER_EDGES_SHOWN = 5;

export const brand = () => h(".brand", h("img", { src: "logo.svg", alt: "" }), "Driftwood");

/**
 * @param {Session} session
 * @param {() => void} signOut
 */
export function frame(session, signOut) {
  const { heartbeat, current } = session;
  const isSilent = session.isLate || heartbeat.error instanceof Unreachable;
  let error = heartbeat.error ?? current?.page.poll.error;
  const isOld = isSilent || heartbeat.error !== null || Boolean(current?.page.poll.isOld);
  let content = null;
  try {
    content = current ? current.page.view(isOld) : nothingToRead(session);
  } catch (fault) {
    error = fault;
  }
  const notice = isSilent ? silence(session) : error ? failure(error) : null;
  const page = h(isOld ? ".page.old" : ".page", { key: current?.link }, content);
  return h(".frame", menu(session, signOut), h("main", h("", { id: "notice", role: "alert" }, notice), page));
}

/**
 * @param {Session} session
 * @param {() => void} signOut
 */
function menu({ destinations, current, heartbeat: { answer: me } }, signOut) {
  const groups = ["", "Variables", "Views"].map((group) => {
    const links = destinations
      .filter((it) => it.group === group)
      .map(({ link, title }) => h("a", { key: link, href: link, "aria-current": link === current?.link ? "page" : null }, title));
    return [group && links.length > 0 && h("h3", group), links];
  });
  const footer = h(
    "footer",
    me && h("span", { id: "whoami", title: `Signed in as ${me.subject}` }, `${me.role} at edge ${me.edge}`),
    h("button.quiet", { id: "leave", onClick: signOut }, "Sign out"),
  );
  return h("nav", brand(), h(".links", groups), footer);
}

/** @param {Session} session */
function nothingToRead({ heartbeat: { answer: me } }) {
  const advice = me && `the role \`${me.role}\` may read no variable or view. \`GRANT\` it \`SELECT\`, or sign in with another token`;
  return advice && card("Nothing to show", null, h("p", sentence(advice)));
}

/** @param {Session} session */
function silence(session) {
  const { heartbeat } = session;
  const me = heartbeat.answer;
  /** @param {string} url */
  const link = (url) => {
    // The token is not in the link itself, which could be copied and passed on.
    const onClick = (/** @type {MouseEvent} */ event) => {
      if (event.ctrlKey || event.metaKey || event.shiftKey) return;
      event.preventDefault();
      session.moveTo(url);
    };
    return h("a.button", { key: url, href: `${url}/console/${location.hash}`, onClick }, url.replace("https://", ""));
  };
  const others = session.others.answering.slice(0, OTHER_EDGES_SHOWN).sort();
  const silent = session.others.allSilent.sort().map((url) => h("a", { href: `${url}/console/`, target: "_blank" }, url.replace("https://", "")));
  const doubt = "No other edge answers this browser. If it does not trust their certificates yet, open one and accept it:";
  const age = h("span", { "aria-live": "off" }, duration(Math.round(heartbeat.ageS)));
  return banner(
    "bad",
    `${me ? `Edge ${me.edge}` : "The edge"} at ${location.host} does not answer`,
    me && h("span", "It serves this page, so what is grey is at least ", age, " old."),
    others.length > 0 && h("p.others", "Go on at another edge:", others.map(link)),
    silent.length > 0 && h("p.others", { id: "unanswered" }, doubt, silent),
  );
}

/**
 * @param {unknown} error
 * @returns {Content}
 */
function failure(error) {
  if (error instanceof Refusal) return banner("warn", "The edge refuses", h("span", sentence(error.message)));
  if (error instanceof Unreachable) return banner("warn", "A request failed", h("span", sentence(`${error.message}. Trying again`)));
  return banner("bad", "The console has a fault", h("span", sentence(`${error}. The edge is not to blame: use \`driftwood status\`, and report this`)));
}
