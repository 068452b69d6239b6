import {call} from './api.js';
import {$, el, fill, gauge, options, segment} from './dom.js';
import {bytes, clock, count, plural} from './format.js';

const measureEvery = 5e3; // a measurement asks the bucket's owners
const hashes = 2 ** 64;
const percent = share => `${+(100 * share).toFixed(2)}%`;

// suggestBuckets offers the names that start with what has been typed, and returns them.
export async function suggestBuckets(prefix) {
  const names = await call(`buckets?prefix=${encodeURIComponent(prefix)}`).catch(() => []); // the page says if calls fail
  fill($('#bucket-names'), ...options(names));
  return names;
}

function windowItem(w, before, down) {
  const copiesNothing = w.state === 'planned' && (w.renewal || w.loan || before.loan);
  const notes = [`Window ${w.number}`, w.state, w.plan, w.loan && 'loan', w.renewal && 'renewal', w.closed && 'closed'];
  return el('li', copiesNothing ? 'scheduled' : w.state,
    el('small', '', notes.filter(Boolean).join(' · ')),
    el('strong', '', ...w.owners.map(name => el('span', down.has(name) && 'bad', name))),
    el('small', '', `from ${clock(Date.parse(w.start))}`));
}

function routeItem(route, down) {
  const from = Number(route.from) / hashes, to = Number(route.to) / hashes;
  const words = to - from === 1 ? 'All keys' : `Key hashes ${percent(from)} to ${percent(to)}`;
  return el('div', 'route', gauge(segment('', to - from, from), words), el('ol', '', ...route.windows.map((w, i, all) => windowItem(w, all[i - 1], down))));
}

function usageText({bytes: size, files, max_bytes: mostBytes, max_files: mostFiles, certainty}) {
  const quota = [mostBytes && bytes(mostBytes), mostFiles && plural(mostFiles, 'file')].filter(Boolean).join(' and ');
  const held = `${bytes(size)} in ${plural(files, 'file')}${certainty === 'counted' ? '' : ` (${certainty})`}`;
  return `${certainty === 'unknown' ? 'Its size is not known, since its owners do not answer' : held}. ${quota ? `Quota: ${quota}.` : 'No quota.'}`;
}

function trafficText({limit = {}, calls, bytes_in: received, bytes_out: sent}) {
  const most = [limit.calls && plural(limit.calls, 'call'), limit.bytes && bytes(limit.bytes)].filter(Boolean).join(' and ');
  const served = calls === undefined ? '' : ` It has had ${plural(calls, 'call')}, with ${bytes(received)} in and ${bytes(sent)} out.`;
  return `${most ? `Limit: ${most} a second.` : 'No limit.'}${served}`;
}

function versionsText({versioning, lifecycle_rules: rules}) {
  const mode = versioning
    ? `Versioning is ${versioning.toLowerCase()}, and each version or delete marker counts as a file.`
    : 'No versioning, so a delete is final.';
  return `${mode} It has ${rules ? plural(rules, 'lifecycle rule') : 'no lifecycle rule'}.`;
}

export class Bucket {
  #measured = {};
  #down = new Set();
  #asking = false;
  #chosen = false; // by the user, or for them

  constructor() {
    $('#bucket-name').oninput = ({target}) => {
      this.#chosen = true;
      fill($('#routes')); // what is shown is another bucket's, and the answer may be long in coming
      fill($('#usage'));
      this.#measured = {};
      suggestBuckets(target.value.trim());
      this.#refresh();
    };
  }

  async show({servers, buckets, busiest}) {
    const busy = (busiest ?? []).map(b => el('li', '', el('span', '', b.name), count(b.ops)));
    fill($('#busiest'), ...busy.length ? busy : [el('li', 'empty', 'No bucket has been busy lately.')]);
    this.#down = new Set(servers.filter(s => s.health === 'down').map(s => s.name));
    if (!this.#chosen && buckets) {
      this.#chosen = true;
      const [first] = await suggestBuckets('');
      $('#bucket-name').value ||= first ?? '';
    }
    this.#refresh();
  }

  async #refresh() {
    if (this.#asking) return;
    const typed = () => $('#bucket-name').value.trim(), name = typed();
    this.#asking = true;
    this.#measure(name);
    const items = await this.#describe(name).catch(error => [el('p', 'empty', error.message)]);
    this.#asking = false;
    if (name === typed()) fill($('#routes'), ...items);
    else this.#refresh();
  }

  async #measure(name) {
    if (name === this.#measured.name && Date.now() < this.#measured.until) return;
    const mine = this.#measured = {name, until: Infinity};
    const words = name && await call(`usage?bucket=${encodeURIComponent(name)}`)
      .then(([usage]) => `${usageText(usage)} ${versionsText(usage)} ${trafficText(usage)}`, () => '');
    mine.until = Date.now() + measureEvery;
    if (mine === this.#measured) fill($('#usage'), ...words ? [words] : []);
  }

  async #describe(name) {
    if (!name) return [el('p', 'empty', 'Name a bucket to see its routes and their owners.')];
    const {routes, total} = await call(`routes?bucket=${encodeURIComponent(name)}`);
    const rest = total > routes.length ? [el('p', 'empty', `${count(total - routes.length)} more: baton routes lists them all.`)] : [];
    return [...routes.map(route => routeItem(route, this.#down)), ...rest];
  }
}
