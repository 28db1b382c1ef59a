// Formats of numbers and times.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const byteUnits = ["B", "KiB", "MiB", "GiB", "TiB"];

/** @type {(count: number) => string} */
export const formatCount = (count) => compactFormat.format(Math.round(count));

/**
 * A latency of 0 means that there was no sample.
 * @type {(milliseconds: number) => string}
 */
export const formatLatency = (milliseconds) => (milliseconds === 0 ? "–" : formatDuration(milliseconds));

/** @type {(count: number, noun: string) => string} */
export const formatQuantity = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

/**
 * @param {number} bytes
 * @returns {string}
 */
export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), byteUnits.length - 1);
  return `${Number((bytes / 1024 ** exponent).toPrecision(3))} ${byteUnits[exponent]}`;
}

/** @type {(count: number) => string} */
export const formatRate = (count) => `${formatCount(count)}/s`;

/** @type {(milliseconds: number) => string} */
export function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${Number(milliseconds.toPrecision(2))} ms`;
  const seconds = milliseconds / 1000;
  if (seconds < 120) return `${Number(seconds.toFixed(1))} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/**
 * Formats in the browser's time zone, with the date unless that is today.
 * @type {(time: number | string) => string}
 */
export function formatTime(time) {
  const date = new Date(time);
  const day = date.toDateString() === new Date().toDateString() ? "" : `${date.toLocaleDateString("en-GB", { day: "numeric", month: "short" })} `;
  return day + date.toLocaleTimeString("en-GB");
}
