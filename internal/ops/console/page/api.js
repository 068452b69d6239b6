// The session lives in this tab's storage, which no other port or site can read.

export const session = {
  get token() { return sessionStorage.getItem('session'); },
  // The console keeps nothing for a credential's token, which begins with admin.TokenPrefix.
  get isCredential() { return this.token.startsWith('baton_'); },
  open(token) { sessionStorage.setItem('session', token); },
  close() { sessionStorage.removeItem('session'); location.reload(); },
};

// call posts the body if there is one. It throws an Error whose message is fit to show.
export async function call(path, body) {
  const response = await fetch(`api/${path}`, {
    method: body ? 'POST' : 'GET',
    headers: {Authorization: `Bearer ${session.token}`},
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(30e3),
  }).catch(() => { throw new Error('The console does not answer.'); });
  if (response.status === 401 && session.token) session.close();
  const answer = await response.json().catch(() => ({error: `the console answered ${response.status}`}));
  if (!response.ok) throw Object.assign(new Error(answer.error), {status: response.status, answer});
  return answer;
}
