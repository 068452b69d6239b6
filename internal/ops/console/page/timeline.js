import {$, el, fill, segment} from './dom.js';
import {brief, bytes, clock, count, plural, span} from './format.js';
import {stages} from './past.js';
import {Plot} from './plot.js';

const zooms = new Map([['1 min', 60e3], ['5 min', 300e3], ['15 min', 900e3], ['1 h', 3600e3]]);
const fewLanes = 6, mostLanes = 60;
const causes = new Map([
  ['replacement', 'Replacing owners'], ['restart', 'After a restart'], ['renewal', 'Periodic renewal'], ['hand-back', 'Hand-back'],
]);

function title({plan, cause}) {
  const name = causes.get(cause) ?? cause[0].toUpperCase() + cause.slice(1);
  return plan ? `${name} ${plan}` : name;
}

// outlook returns the stage that a boundary is waiting on, and a few words on what remains.
function outlook(track, now) {
  const b = track.boundary, waiting = b.scheduled + b.precopying;
  if (b.cancelled) return ['scheduled', track.routes ? 'Cancelled after its start' : 'Cancelled'];
  if (b.undone) return ['scheduled', 'Undone: the server is back in service'];
  if (track.slotsLeft && b.complete === track.routes) {
    if (track.start > now) return ['scheduled', `Opens in ${span(track.start - now)}`];
    return ['settled', b.waitsFor ? `Keep the server running: ${b.waitsFor.join('; ')}` : 'Moving files’ bytes'];
  }
  if (!track.routes && !b.slots) return ['scheduled', 'Nothing to move'];
  if (track.done && b.skipped) return ['warn', `Ended, with ${plural(b.skipped, 'route')} left out`];
  if (track.done) return ['complete', track.ended > track.start ? `Complete, took ${span(track.ended - track.start)}` : 'Complete'];
  if (waiting && track.start > now) {
    return b.precopying ? ['precopying', `Pre-copying, opens in ${span(track.start - now)}`] : ['scheduled', `Opens in ${span(track.start - now)}`];
  }
  if (b.settling) return ['settling', `Settling, ${count(b.settling)} to go`];
  if (waiting) return ['settling', now - track.start < 3e3 ? 'Opening' : `${plural(waiting, 'route')} yet to open`];
  if (b.on_loan === b.settled) return ['settled', b.complete ? `Settled, ${count(b.on_loan)} on loan` : 'On loan'];
  const left = track.remaining(now);
  return ['settled', left ? `Settled, about ${span(left)} left` : `Settled, ${count(b.settled)} to complete`];
}

class Lane {
  constructor(onCancel) {
    this.label = el('div');
    this.canvas = el('canvas');
    this.words = el('span');
    this.bar = el('div', 'bar');
    this.cancel = el('button', 'link', 'Cancel');
    this.cancel.onclick = () => onCancel(this.track.boundary);
    this.element = el('div', 'lane boundary', this.label, this.canvas, el('div', 'outlook', this.words, this.cancel, this.bar));
  }

  // show goes by the time at which the boundary was last seen, since an answer may be late.
  show(track) {
    const b = track.boundary, [stage, words] = outlook(track, track.seen);
    this.track = track;
    this.element.dataset.plan = b.plan ?? '';
    this.element.title = stages.filter(({key}) => b[key]).map(({key, name}) => `${name}: ${count(b[key])}`).join('\n');
    const facts = [track.routes && plural(track.routes, 'route'), b.slots && plural(b.slots, 'slot'), track.routes && b.bytes && bytes(b.bytes), clock(track.start)];
    fill(this.label, el('strong', '', title(b)), el('small', '', facts.filter(Boolean).join(' · ')), el('small', 'order', b.order ?? ''));
    fill(this.words, el('span', `dot ${stage}`, words));
    fill(this.bar, ...stages.toReversed().filter(({key}) => b[key]).map(({key}) => segment(key, b[key] / track.routes)));
    this.cancel.hidden = !b.plan || b.cancelled || b.undone || track.done || b.cause === 'hand-back';
  }
}

export class Timeline {
  #lanes = new Map();
  #span = zooms.get('1 min');
  #expanded = false;

  constructor(past, onCancel) {
    Object.assign(this, {past, onCancel});
    fill($('#legend'), ...stages.map(({key, name}) => el('li', `dot ${key}`, name)));
    for (const [name, length] of zooms) {
      const button = $('#zoom').appendChild(el('button', '', name));
      button.ariaPressed = length === this.#span;
      button.onclick = () => {
        this.#span = length;
        for (const other of $('#zoom').children) other.ariaPressed = other === button;
      };
    }
    $('#more').onclick = () => { this.#expanded = !this.#expanded; };
  }

  show({traffic, servers}) {
    const pairs = rows => rows.flatMap(([ink, name, value]) => [el('dt', `dot ${ink}`, name), el('dd', '', value)]);
    const wait = ns => traffic.rate ? brief(ns / 1e6) : '–';
    fill($('#waits dl'), ...pairs([['p999', 'p99.9', wait(traffic.p999_ns)], ['p99', 'p99', wait(traffic.p99_ns)], ['p50', 'Median', wait(traffic.p50_ns)]]));
    fill($('#rate dl'), ...pairs([['rate', 'Answered', count(traffic.rate)], ['failed', 'Failed (5xx)', count(Math.ceil(traffic.failed_rate))]]));
    const down = servers.filter(s => s.health === 'down').map(s => s.name);
    fill($('#outages > span'), down.length ? el('span', 'bad', down.slice(0, 20).join(', ')) : el('span', 'faint', 'None'));
  }

  // #chosen prefers what is under way, and then what is nearest to the present.
  #chosen(now) {
    const distance = track => Math.abs((track.ended ?? track.start) - now);
    const all = [...this.past.tracks].sort(([, a], [, b]) => a.done - b.done || distance(a) - distance(b));
    const shown = all.slice(0, this.#expanded ? mostLanes : fewLanes);
    $('#calm').hidden = all.length > 0;
    $('#more').hidden = all.length <= fewLanes;
    fill($('#more'), this.#expanded ? `Show fewer (${shown.length} of ${all.length} shown)` : `Show more (${all.length - shown.length} left out)`);
    return new Map(shown.sort(([, a], [, b]) => a.start - b.start));
  }

  // draw is called many times a second. Lanes keep their elements, so that a button stays under the pointer.
  draw(now, nameOfNow) {
    const tracks = this.#chosen(now), list = $('#boundaries');
    for (const [key, lane] of this.#lanes) {
      if (!tracks.has(key) && this.#lanes.delete(key)) lane.element.remove();
    }
    [...tracks].forEach(([key, track], i) => {
      if (!this.#lanes.has(key)) this.#lanes.set(key, new Lane(this.onCancel));
      const lane = this.#lanes.get(key);
      if (list.children[i] !== lane.element) list.insertBefore(lane.element, list.children[i] ?? null);
      lane.show(track);
    });

    const paint = (canvas, content) => {
      const plot = new Plot(canvas, now, this.#span);
      plot.frame(() => content(plot));
    };
    new Plot($('#axis'), now, this.#span).axis(nameOfNow);
    for (const lane of this.#lanes.values()) paint(lane.canvas, plot => plot.band(lane.track));
    for (const chart of ['waits', 'rate', 'outages']) paint($(`#${chart} canvas`), plot => plot[chart](this.past.samples));
  }
}
