// Numbers, for people. What is not known yet shows as a dash.

const known = (format) => (value) => (value == null ? "–" : format(value));
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = known((value) => value.rawJSON ?? value.toLocaleString("en"));
export const rate = known((value) => compact.format(value < 10 ? value.toFixed(1) : value));
export const counted = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

export const bytes = known((value) => {
  const power = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), 3);
  return `${Number((value / 1000 ** power).toPrecision(3))} ${["B", "KB", "MB", "GB"][power]}`;
});

export const duration = known((seconds) => {
  if (seconds < 10) return `${Number(seconds.toFixed(1))} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172_800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86_400)} d`;
});

/** How fast a running total grew. One that fell has restarted, and says nothing. */
export const growth = (before, now, seconds) => (now >= before ? (now - before) / seconds : null);
