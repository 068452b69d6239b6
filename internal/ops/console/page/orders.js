// The two dialogs that change the config.
import {call} from './api.js';
import {suggestBuckets} from './bucket.js';
import {$, fill, options} from './dom.js';
import {bytes, clock, plural} from './format.js';

let toastTimer;

function toast(words) {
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

function describe({routes, start, end, bytes: size}) {
  const from = clock(Date.parse(start));
  return end ? `lends ${plural(routes, 'route')} from ${from} until ${clock(Date.parse(end))}.`
    : `moves ${plural(routes, 'route')} at ${from}, copying about ${bytes(size)}.`;
}

export function askToMove({servers}) {
  const dialog = $('#move'), form = $('form', dialog), fields = form.elements;
  let order, previewTimer;
  const preview = async tried => {
    const said = await call('move', {...tried, token: 0, dry_run: true})
      .then(moved => [`This ${describe(moved)}`], error => [error.message, 'problem']);
    if (tried === order) say(dialog, ...said);
  };
  form.oninput = event => {
    const what = fields.what.value, text = name => fields[name].value.trim();
    for (const label of form.querySelectorAll('[data-what]')) label.hidden = $('input', label).disabled = label.dataset.what !== what;
    if (event?.target === fields.bucket) suggestBuckets(text('bucket'));
    order = {
      // The token lasts until the order is edited, so submitting it again after a lost answer plans nothing twice.
      token: 1 + Math.floor(Math.random() * 2 ** 52),
      [what]: what === 'routes' ? Number(text(what)) : text(what),
      to: text('to'), replace: Number(text('replace')), in: text('in'), for: text('for'),
    };
    clearTimeout(previewTimer);
    say(dialog, '…');
    if (form.checkValidity()) previewTimer = setTimeout(preview, 300, order);
  };
  fields.bucket.value = $('#bucket-name').value;
  fill($('#server-names'), ...options(servers.map(s => s.name)));
  form.oninput();
  ask(dialog, async () => {
    const moved = await call('move', order);
    return `Plan ${moved.plan} ${describe(moved)}`;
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
