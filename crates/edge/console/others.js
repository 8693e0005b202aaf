// Which other edges answer this browser, for when the page's own edge does not.
//
// Each is asked for its logo, since an image needs no leave from another origin, carries no token,
// and fails if a proxy answers for a dead edge. It also fails if the browser distrusts the certificate.

import { Unreachable } from "./api.js";
import { Poll } from "./poll.js";

const PROBE_MS_MAX = 4000;

export class OtherEdges {
  /** @type {Map<string, Poll<true>>} */
  #polls = new Map();

  /** @param {string[]} urls To keep asking. Any others are forgotten. */
  watch(urls) {
    for (const [url, poll] of this.#polls) {
      if (urls.includes(url)) continue;
      poll.stop();
      this.#polls.delete(url);
    }
    for (const url of urls.filter((it) => !this.#polls.has(it))) {
      const poll = new Poll(() => 1000, () => probe(url));
      this.#polls.set(url, poll);
      poll.start();
    }
  }

  get answering() {
    return [...this.#polls].filter(([, poll]) => poll.answer && !poll.isOld).map(([url]) => url);
  }

  /** All of them, once each has failed to answer, and otherwise none. */
  get allSilent() {
    return [...this.#polls.values()].every((poll) => poll.error) ? [...this.#polls.keys()] : [];
  }
}

/**
 * @param {string} url
 * @returns {Promise<true>}
 */
export function probe(url) {
  return new Promise((resolve, reject) => {
    const image = new Image();
    const fail = () => {
      image.removeAttribute("src");
      reject(new Unreachable("no answer came"));
    };
    Object.assign(image, { onload: () => resolve(true), onerror: fail, src: `${url}/console/logo.svg?${Date.now()}` });
    setTimeout(fail, PROBE_MS_MAX);
  });
}
