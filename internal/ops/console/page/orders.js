// The two dialogs that change the config.
import {call} from './api.js';
import {suggestBuckets} from './bucket.js';
import {$, fill, options} from './dom.js';
import {bytes, clock, plural} from './format.js';

let toastTimer;

export function toast(words) {
  Object.assign($('#toast'), {textContent: words, hidden: false});
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => { $('#toast').hidden = true; }, 6000);
}

function say(dialog, words, className = '') {
  Object.assign($('output', dialog), {textContent: words, className});
}

// ask shows a dialog. Submitting it gives the order, which returns what to tell the operator.
function ask(dialog, order) {
  $('.close', dialog).onclick = () => dialog.close();
  $('form', dialog).onsubmit = async event => {
    event.preventDefault();
    const button = $('footer :last-child', dialog);
    button.disabled = true;
    try {
      toast(await order());
      dialog.close();
    } catch (error) {
      say(dialog, error.message, 'problem');
    }
    button.disabled = false;
  };
  dialog.showModal();
}

function describe({routes, slots, start, end, bytes: size, skipped}) {
  const from = clock(Date.parse(start)), what = plural(routes, 'route') + (slots ? ` and ${plural(slots, 'slot')}` : '');
  return (end ? `lends ${what} from ${from} until ${clock(Date.parse(end))}.` : `moves ${what} at ${from}, copying about ${bytes(size)}.`)
    + (skipped ? ` It leaves ${plural(skipped, 'route')} unmoved, which the “To server” owns already.` : '');
}

// askToMove takes a function that returns the latest overview.
export function askToMove(latest) {
  const dialog = $('#move'), form = $('form', dialog), fields = form.elements;
  let path, order, previewTimer;
  const warning = ({to}) => latest().servers.some(s => s.name === to && s.health !== 'up')
    ? ` ${to} is down, so these routes will be short of a copy until it is back.` : '';
  const preview = async tried => {
    const said = await call(path, {...tried, token: 0, dry_run: true}).then(
      moved => [`This ${describe(moved)}${warning(tried)}`, moved.skipped || warning(tried) ? 'warn' : ''],
      error => [error.message, 'problem']);
    if (tried === order) say(dialog, ...said);
  };
  form.oninput = event => {
    const what = fields.what.value;
    if (event?.target === fields.bucket) suggestBuckets(fields.bucket.value.trim());
    path = ['drain', 'rebalance'].includes(what) ? what : 'move';
    // The token lasts until the order is edited, so submitting it again after a lost answer plans nothing twice.
    order = {token: 1 + Math.floor(Math.random() * 2 ** 52), in: fields.in.value};
    for (const label of form.querySelectorAll('[data-what]')) {
      const field = $('input, select', label);
      label.hidden = field.disabled = !label.dataset.what.split(' ').some(word => word === what || word === path);
      if (!label.hidden) order[field.name] = ['routes', 'replace'].includes(field.name) ? Number(field.value) : field.value.trim();
    }
    clearTimeout(previewTimer);
    say(dialog, '…');
    if (form.checkValidity()) previewTimer = setTimeout(preview, 300, order);
  };
  form.reset();
  fields.bucket.value = $('#bucket-name').value;
  fill($('#server-names'), ...options(latest().servers.map(s => s.name)));
  form.oninput();
  ask(dialog, async () => {
    const moved = await call(path, order);
    return `Plan ${moved.plan} ${describe(moved)}${warning(order)}`;
  });
}

export function askToCancel({plan}) {
  const dialog = $('#cancel');
  fill($('h2', dialog), `Cancel plan ${plan}?`);
  say(dialog, 'Routes whose window is not yet fixed stay where they are. The others are handed back to their owners, in one more window.');
  ask(dialog, async () => {
    const {unplanned, handed_back: back} = await call('cancel', {plan});
    return back ? `Plan ${plan} was already fixed: ${plural(back, 'route')} will be handed back.`
      : `Plan ${plan} is cancelled: ${plural(unplanned, 'route')} will stay unchanged.`;
  });
}
