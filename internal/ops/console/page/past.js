// The controller says only what is so now. This is what the page has seen since it was opened, and what the console saw before.

export const stages = [
  {key: 'scheduled', name: 'Scheduled'},
  {key: 'precopying', name: 'Pre-copying'},
  {key: 'settling', name: 'Settling'},
  {key: 'settled', name: 'Settled'},
  {key: 'complete', name: 'Complete'},
];

const keptFor = 3600e3;
const etaFrom = 30e3; // the recent past from which the end of a handover is estimated
const stalledAfter = 5e3;
const recentFor = 10e3; // how long a slow or failed second counts against the verdict

export const total = counts => stages.reduce((sum, {key}) => sum + counts[key], 0);

// Track is one boundary over time. Its steps are the counts at each moment when they changed.
class Track {
  steps = [];

  see(boundary, at) {
    const last = this.steps.at(-1);
    Object.assign(this, {boundary, start: Date.parse(boundary.start), seen: at});
    if (!last || stages.some(({key}) => last[key] !== boundary[key])) this.steps.push({...boundary, at});
    while (this.steps[1]?.at < at - keptFor) this.steps.shift();
    this.routes = boundary.plan ? total(boundary) : Math.max(this.routes ?? 0, total(boundary));
    this.slotsLeft = boundary.unfinished && !boundary.cancelled && (boundary.slots > 0 || boundary.cause === 'drain');
    this.done = boundary.complete === total(boundary) && !this.slotsLeft;
    // Of a boundary that was over before the page saw it, nobody knows how long it took.
    this.ended = this.done && this.steps.length > 1 ? this.ended ?? at : undefined;
  }

  // remaining estimates the time until all routes are complete, as long as they keep completing.
  remaining(now) {
    const first = this.steps.find(step => step.at >= Math.max(this.start, now - etaFrom));
    const gained = first ? this.boundary.complete - first.complete : 0;
    if (gained <= 0 || this.boundary.on_loan || now - this.steps.at(-1).at > stalledAfter) return undefined;
    return (this.routes - this.boundary.complete) * (now - first.at) / gained;
  }
}

export class Past {
  samples = [];
  tracks = new Map();
  heard; // the time of the last overview
  #ahead; // the controller's clock, less this page's

  now() { return Date.now() + (this.#ahead ?? 0); }

  recent() { return this.samples.filter(s => s.at > this.samples.at(-1).at - recentFor); }

  recall(samples) { this.samples.unshift(...samples.filter(s => s.at < (this.samples[0]?.at ?? Infinity))); }

  // recallHandovers takes those that had no plan, which the controller no longer lists.
  recallHandovers(moments) {
    const before = new Past();
    for (const {at, boundaries} of moments) before.#follow(boundaries, [], at);
    for (const [key, track] of before.tracks) this.tracks.set(key, track);
  }

  add(overview) {
    const at = Date.parse(overview.time);
    if (at === this.heard) return;
    this.heard = at;
    // An answer is only ever late, so a small step back is delay, and not the clock.
    const ahead = at - Date.now();
    if (this.#ahead === undefined || ahead > this.#ahead || ahead < this.#ahead - 5e3) this.#ahead = ahead;
    const recalled = at === this.samples.at(-1)?.at;
    if (!recalled) this.samples.push({at, ...overview.traffic, down: overview.servers.filter(s => s.health === 'down').length});
    while (this.samples[0].at < at - keptFor) this.samples.shift();
    this.#follow(overview.boundaries, overview.plans, at);
  }

  #follow(boundaries, allPlans, at) {
    const plans = new Map(allPlans.map(p => [p.plan, p]));
    for (const boundary of boundaries) {
      // A boundary counts only routes. Its plan may also have slots to move, and routes that it left out.
      const {skipped, slots, complete, undone, kept_for: waitsFor} = boundary.cause !== 'hand-back' && plans.get(boundary.plan) || {};
      this.#see(`${boundary.plan ?? ''} ${boundary.cause}`, {...boundary, skipped, slots, undone, waitsFor, unfinished: complete === false}, at);
    }
    for (const [key, track] of this.tracks) {
      if (track.seen === at) continue;
      // Without a plan, a boundary is no longer listed once it is complete. A plan that has gone was forgotten or undone.
      if (track.boundary.plan || track.seen < at - keptFor) this.tracks.delete(key);
      else if (!track.done) track.see({...track.boundary, scheduled: 0, precopying: 0, settling: 0, settled: 0, complete: track.routes}, at);
    }
  }

  #see(key, boundary, at) {
    if (!this.tracks.has(key)) this.tracks.set(key, new Track());
    const track = this.tracks.get(key);
    if (!boundary.plan && track.done) track.routes = 0;
    const complete = boundary.plan ? boundary.complete : Math.max(0, (track.routes ?? 0) - total(boundary));
    track.see({...boundary, complete}, at);
  }
}
