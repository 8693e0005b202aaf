// Numbers, for people. What is not known yet shows as a dash.

/** @typedef {number | bigint} Count */

/** @type {<T>(format: (value: T) => string) => (value: T | null | undefined) => string} */
const known = (format) => (value) => (value == null ? "–" : format(value));
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = known((/** @type {Count} */ value) => value.toLocaleString("en"));
export const rate = known((/** @type {number} */ value) => compact.format(value < 10 ? Number(value.toFixed(1)) : value));

/** @type {(value: Count, noun: string) => string} */
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

export const bytes = known((/** @type {number} */ value) => {
  const power = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), 3);
  return `${Number((value / 1000 ** power).toPrecision(3))} ${["B", "KB", "MB", "GB"][power]}`;
});

export const duration = known((/** @type {number} */ seconds) => {
  if (seconds < 10) return `${Number(seconds.toFixed(1))} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172_800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86_400)} d`;
});

/**
 * Subtracts exactly, since two totals above 2^53 may differ by less than a number could tell.
 * @type {(greater: Count, lesser: Count) => number}
 */
export const difference = (greater, lesser) => Number(BigInt(greater) - BigInt(lesser));

/**
 * How fast a running total grew. One that fell has restarted, and says nothing.
 * @type {(before: Count, now: Count, seconds: number) => number | null}
 */
export const growth = (before, now, seconds) => (now >= before ? difference(now, before) / seconds : null);
