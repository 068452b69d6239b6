import {$, el, fill, gauge, segment} from './dom.js';
import {brief, bytes, count} from './format.js';

const mostRows = 20; // a larger fleet is drawn as tiles too
export const fullDisk = 0.85;
export const failedDisks = s => (s.disks ?? []).filter(d => d.problem).length;
export const diskShare = s => s.used_bytes / Math.max(1, s.used_bytes + s.free_bytes);

const space = s => s.health !== 'down' && (s.full ? 'full' : (s.catching_up || s.lagging || s.unpulled_routes > 0) && 'catching up');
const slowness = s => s.slow && (s.slow_cause === 'unknown' ? 'slow' : `slow ${s.slow_cause.replace('cpu', 'CPU')}`);
const health = s => [s.health, slowness(s), space(s), failedDisks(s) && 'disk failed', s.draining && 'draining', s.drained && 'drained'].filter(Boolean).join(', ');
const tone = s => s.health === 'down' ? 'bad' : health(s) !== 'up' || diskShare(s) > fullDisk ? 'warn' : 'good';
const whileUp = cell => (s, ...rest) => s.health === 'up' ? cell(s, ...rest) : '–';
const timing = ns => ns ? brief(ns / 1e6) : '–';

function clockCell(s, widest) {
  const ms = Math.round(s.clock_offset_ns / 1e7) * 10, reach = ms / widest / 2;
  return gauge(segment('', Math.abs(reach), 0.5 + Math.min(reach, 0)), `${ms > 0 ? '+' : ''}${brief(ms)}`);
}

// routesCell adds the routes in which others stand in for the server, and those in which it stands in.
function routesCell({routes, lent_routes: lent, borrowed_routes: borrowed}) {
  const loans = [lent && `${count(lent)} lent`, borrowed && `${count(borrowed)} borrowed`].filter(Boolean).join(', ');
  return loans ? `${count(routes)} (${loans})` : count(routes);
}

// A column sorts by its rank, highest first. The controller sends the servers in order of name.
const columns = [
  {name: 'Server', rank: () => 0, cell: s => el('strong', '', s.name)},
  {name: 'Zone', rank: s => -s.zoneIndex, cell: s => s.zone},
  {name: 'Health', rank: s => ['good', 'warn', 'bad'].indexOf(tone(s)), cell: s => el('span', `dot ${tone(s)}`, health(s))},
  {name: 'Routes', number: true, rank: s => s.routes, cell: routesCell},
  {name: 'Slots', number: true, rank: s => s.slots, cell: s => count(s.slots)},
  {name: 'Requests/s', number: true, rank: s => s.rate, cell: whileUp(s => count(s.rate))},
  {name: 'p99', number: true, rank: s => s.p99_ns, cell: s => s.rate ? brief(s.p99_ns / 1e6) : '–'},
  {name: 'Round trip', number: true, rank: s => s.round_trip_ns, cell: s => timing(s.round_trip_ns)},
  {name: 'Disk', rank: diskShare, cell: s => gauge(segment(diskShare(s) > fullDisk ? 'failed' : '', diskShare(s)), bytes(s.used_bytes))},
  {name: 'Clock', rank: s => Math.abs(s.clock_offset_ns), cell: whileUp(clockCell)},
];

export class Servers {
  #servers = [];
  #zones = new Map();
  #sortedBy = columns[2];

  constructor() {
    for (const column of columns) {
      const button = el('button', 'link', column.name);
      column.header = $('#servers thead tr').appendChild(el('th', column.number && 'number', button));
      button.onclick = () => { this.#sortedBy = column; this.#showTable(); };
    }
    $('#server-filter').oninput = () => this.#showTable();
    $('#fleet').onclick = ({target}) => { $('#server-filter').value = target.dataset.name ?? ''; this.#showTable(); };
  }

  show(overview) {
    const traffic = new Map(Object.entries(overview.traffic_by_server));
    this.#zones = Map.groupBy(overview.servers, s => s.zone);
    const zoneNames = [...this.#zones.keys()].sort();
    this.#servers = overview.servers.map(s => ({rate: 0, p99_ns: 0, ...traffic.get(s.name), ...s, zoneIndex: zoneNames.indexOf(s.zone)}));
    const tile = s => {
      const element = el('i', tone(s));
      element.title = `${s.name}: ${health(s)}`;
      element.dataset.name = s.name;
      return element;
    };
    $('#fleet').hidden = this.#servers.length <= mostRows;
    fill($('#fleet'), ...zoneNames.flatMap(zone => [el('small', '', zone), el('div', '', ...this.#zones.get(zone).map(tile))]));
    this.#showTable();
  }

  #showTable() {
    const wanted = $('#server-filter').value.trim().toLowerCase(), {rank} = this.#sortedBy;
    const found = this.#servers.filter(s => `${s.name} ${s.zone} ${health(s)} ${s.build}`.toLowerCase().includes(wanted));
    const widest = Math.max(1000, ...this.#servers.map(s => Math.abs(s.clock_offset_ns / 1e6)));
    const rows = found.sort((a, b) => rank(b) - rank(a)).slice(0, mostRows).map(s => {
      const row = el('tr', '', ...columns.map(c => el('td', c.number && 'number', c.cell(s, widest))));
      const disks = (s.disks ?? []).map(d => `${d.dir}: ${d.problem ?? `${bytes(d.room_bytes)} of room`}`);
      row.title = [s.endpoint, `Build ${s.build}`, `${bytes(s.free_bytes)} free`, `Sync: ${timing(s.sync_ns)}`, ...disks].join('\n');
      return row;
    });
    for (const column of columns) column.header.ariaSort = column === this.#sortedBy ? 'descending' : null;
    fill($('#servers tbody'), ...rows);
    $('#servers-left-out').hidden = found.length > 0 && found.length === rows.length;
    fill($('#servers-left-out'), found.length ? `${count(found.length - rows.length)} more: filter, or sort by a column.` : 'No server matches.');
  }
}
