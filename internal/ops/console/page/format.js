const whole = new Intl.NumberFormat('en', {maximumFractionDigits: 0});
const timeOfDay = new Intl.DateTimeFormat('en-GB', {timeStyle: 'medium'});
const dayAndTime = new Intl.DateTimeFormat('en-GB', {dateStyle: 'medium', timeStyle: 'short'});

export const count = n => whole.format(n);
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? '' : 's'}`;
export const clock = ms => (Math.abs(ms - Date.now()) < 12 * 3600e3 ? timeOfDay : dayAndTime).format(ms);

export function bytes(n) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  const value = n / 1024 ** power;
  return `${value.toFixed(power && value < 10 ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][power]}`;
}

// brief is for waits and offsets, in milliseconds.
export function brief(ms) {
  const size = Math.abs(ms);
  return size >= 999.5 ? `${(ms / 1000).toFixed(1)} s` : `${ms.toFixed(size > 0 && size < 10 ? 1 : 0)} ms`;
}

// span is for how long a handover takes.
export function span(ms) {
  const s = Math.max(1, Math.round(ms / 1000));
  if (s < 100) return `${s} s`;
  if (s < 600) return `${Math.floor(s / 60)} min ${s % 60} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min`;
  if (s < 48 * 3600) return `${Math.floor(s / 3600)} h ${Math.floor(s / 60) % 60} min`;
  return `${Math.round(s / 86400)} days`;
}
