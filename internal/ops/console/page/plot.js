// Every lane of the timeline is a canvas on one time axis.
import {brief, count} from './format.js';
import {stages, total} from './past.js';

const nowAt = 0.72; // of the width
const longestGap = 6e3; // between samples that are joined
const tickSpacings = [5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600].map(s => s * 1000);
const timeOfDay = new Intl.DateTimeFormat('en-GB', {timeStyle: 'medium'});

// snap rounds to the screen's pixels, or neighbouring rectangles would show seams.
const snap = x => Math.round(x * devicePixelRatio) / devicePixelRatio;

export class Plot {
  constructor(canvas, now, span) {
    const scale = devicePixelRatio;
    Object.assign(this, {now, span, from: now - nowAt * span, width: snap(canvas.clientWidth), height: snap(canvas.clientHeight)});
    Object.assign(canvas, {width: Math.round(this.width * scale), height: Math.round(this.height * scale)});
    this.styles = getComputedStyle(canvas);
    this.pen = canvas.getContext('2d');
    this.pen.scale(scale, scale);
    Object.assign(this.pen, {font: `11px ${this.styles.fontFamily}`, textBaseline: 'middle', lineJoin: 'round'});
  }

  x(at) { return (at - this.from) / this.span * this.width; }

  #ink(name, alpha = 1) {
    this.pen.fillStyle = this.pen.strokeStyle = this.styles.getPropertyValue(`--${name}`);
    this.pen.globalAlpha = alpha;
    return this.pen;
  }

  #text(text, x, y, align, ink = 'faint') {
    this.pen.textAlign = align;
    this.#ink(ink).fillText(text, x, y);
  }

  * #ticks() {
    const spacing = tickSpacings.find(s => s / this.span * this.width >= 90) ?? tickSpacings.at(-1);
    for (let at = Math.ceil(this.from / spacing) * spacing; this.x(at) < this.width; at += spacing) yield at;
  }

  // frame draws the grid under a lane's content, and the present over it.
  frame(content) {
    const now = this.x(this.now);
    this.#ink('sunk', 0.6).fillRect(now, 0, this.width - now, this.height);
    for (const at of this.#ticks()) this.#ink('line', 0.7).fillRect(this.x(at), 0, 1, this.height);
    content();
    this.#ink('text', 0.8).fillRect(now, 0, 1, this.height);
  }

  axis(nameOfNow) {
    const now = this.x(this.now), clearance = 34 + this.pen.measureText(nameOfNow).width / 2;
    for (const at of this.#ticks()) {
      const x = this.x(at);
      if (Math.abs(x - now) > clearance && x > 26 && x < this.width - 26) this.#text(timeOfDay.format(at), x, 12, 'center');
    }
    this.#text(nameOfNow, now, 12, 'center', 'text');
  }

  // band shows, at each moment, the share of a boundary's routes in each stage.
  band(track) {
    const top = 11, height = this.height - 2 * top;
    const stack = (counts, from, to, alpha) => {
      const left = snap(Math.max(this.x(from), 0)), right = snap(Math.min(this.x(to), this.width));
      let y = top;
      for (const {key} of right > left ? stages : []) {
        const part = height * counts[key] / total(counts);
        if (part) this.#ink(key, alpha).fillRect(left, y, right - left, part);
        y += part;
      }
    };
    track.steps.forEach((step, i) => {
      const until = track.steps[i + 1]?.at ?? this.now;
      if (step.complete < total(step)) stack(step, step.at, until, 1);
      else if (i > 0) stack(step, step.at, Math.min(until, step.at + this.span / 80), 1);
    });
    if (!track.done) {
      stack(track.steps[0], track.start, track.steps[0].at, 0.25); // before the page looked
      stack(track.boundary, this.now, track.start > this.now ? track.start : this.now + (track.remaining(this.now) ?? 0), 0.25);
    }
    this.#marker(track);
  }

  #marker(track) {
    const x = this.x(track.start), middle = this.height / 2;
    if (x < 0 && (track.ended ?? (track.done ? 0 : this.now)) < this.from) this.#text('‹ earlier', 2, middle, 'left');
    if (x > this.width) this.#text('later ›', this.width - 6, middle, 'right', 'text');
    const pen = this.#ink(track.routes ? 'text' : 'scheduled');
    pen.fillRect(x - 1, 8, 2, this.height - 16);
    pen.beginPath();
    [[-5, 4], [5, 4], [0, 11]].forEach(([dx, y]) => pen.lineTo(x + dx, y));
    pen.fill();
  }

  // runs splits the visible samples wherever some are missing.
  #runs(samples, has) {
    const runs = [];
    samples.forEach((sample, i) => {
      if (sample.at < this.from - longestGap || !has(sample)) return;
      const joined = runs.length && runs.at(-1).at(-1) === samples[i - 1] && sample.at - samples[i - 1].at < longestGap;
      if (joined) runs.at(-1).push(sample);
      else runs.push([sample]);
    });
    return runs;
  }

  #line(runs, ink, y, shaded) {
    for (const run of runs) {
      const pen = this.#ink(ink);
      pen.lineWidth = 1.6;
      pen.beginPath();
      run.forEach(sample => pen.lineTo(this.x(sample.at), y(sample)));
      pen.stroke();
      if (!shaded) continue;
      pen.lineTo(this.x(run.at(-1).at), this.height);
      pen.lineTo(this.x(run[0].at), this.height);
      this.#ink(ink, 0.14).fill();
    }
  }

  #level(text, y) {
    this.#ink('line').fillRect(0, y, this.width - 48, 1);
    this.#text(text, this.width - 4, y, 'right');
  }

  // waits has a logarithmic scale.
  waits(samples) {
    const runs = this.#runs(samples, s => s.rate > 0);
    const power = ns => Math.log10(Math.max(ns / 1e6, 0.1));
    const highest = runs.flat().reduce((most, s) => Math.max(most, Math.ceil(power(s.p999_ns))), 2);
    const y = p => 10 + (this.height - 14) * (highest - p) / (highest + 1);
    for (let p = 0; p <= highest; p++) this.#level(brief(10 ** p).replace('.0', ''), y(p));
    for (const ink of ['p50', 'p999', 'p99']) this.#line(runs, ink, s => y(power(s[`${ink}_ns`])));
  }

  rate(samples) {
    const runs = this.#runs(samples, () => true);
    const most = runs.flat().reduce((most, s) => Math.max(most, s.rate), 10);
    const step = 10 ** Math.floor(Math.log10(most)) / 2, highest = Math.ceil(most / step) * step;
    const y = rate => 10 + (this.height - 11) * (1 - rate / highest);
    this.#level(count(highest), y(highest));
    this.#line(runs, 'p99', s => y(s.rate), true);
    this.#line(this.#runs(samples, s => s.failed_rate > 0), 'bad', s => y(s.failed_rate), true);
  }

  outages(samples) {
    for (const run of this.#runs(samples, s => s.down > 0)) {
      const left = this.x(run[0].at), right = this.x(run.at(-1) === samples.at(-1) ? this.now : run.at(-1).at);
      this.#ink('bad').fillRect(left, 11, Math.max(right - left, 2), this.height - 22);
    }
  }
}
