// Calls the gateway that served the page, and nothing else.

const OPEN_PATHS = ["health", "ready"];

export function setToken(token) {
  sessionStorage.setItem("token", token.trim());
}

export const token = () => sessionStorage.getItem("token") ?? "";

/** Browsers tell of a lost connection with a TypeError, in words that mean little. */
const broken = (reason) => (failure) => {
  throw failure instanceof TypeError ? new Error(reason) : failure;
};

/** For a failure to read an answer that has begun. The gateway cannot give its reason by then. */
export const brokeOff = broken("the answer broke off, since the query was cancelled, ran out of time or failed");

/** Any answer but a success is thrown, with the gateway's reason. */
export async function call(path, { headers = {}, ...options } = {}) {
  if (/[^ -~]/.test(token())) {
    const reason = "the token has a character that no token has, such as a curly quote. Enter it again at the top right.";
    if (!OPEN_PATHS.includes(path)) throw Object.assign(new Error(reason), { status: 401 });
  }
  const authorization = /^[ -~]+$/.test(token()) ? { Authorization: `Bearer ${token()}` } : {};
  const sent = new Headers({ ...authorization, ...headers });
  const response = await fetch(path, { ...options, cache: "no-store", headers: sent }).catch(
    broken("the connection to the gateway failed"),
  );
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: `HTTP status ${response.status}` }));
  const advice = response.status === 401 ? ". Enter a token at the top right." : "";
  // A write's outcome is put into words by whoever sent it.
  const code = problem.code && problem.code !== "WRITE_OUTCOME_UNKNOWN" ? ` [${problem.code}]` : "";
  throw Object.assign(new Error(problem.detail + code + advice), {
    status: response.status,
    code: problem.code,
    reason: problem.reason,
    outcome: problem.outcome,
  });
}

export const json = async (path, options) => (await call(path, options)).json();

export const form = (fields) => ({ method: "POST", body: new URLSearchParams(fields) });
