// Calls the gateway that served the page, and nothing else.

export function setToken(token) {
  sessionStorage.setItem("token", token.trim());
}

export const token = () => sessionStorage.getItem("token") ?? "";

/** Any answer but a success is thrown, with the gateway's reason. */
export async function call(path, { headers = {}, ...options } = {}) {
  const authorization = token() ? { Authorization: `Bearer ${token()}` } : {};
  const response = await fetch(path, {
    ...options,
    cache: "no-store",
    headers: { ...authorization, ...headers },
  });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: `HTTP status ${response.status}` }));
  const advice = response.status === 401 ? ". Enter a token at the top right." : "";
  const codes = [problem.code, problem.outcome].filter(Boolean).map((code) => ` [${code}]`);
  throw Object.assign(new Error(problem.detail + codes.join("") + advice), {
    status: response.status,
    outcome: problem.outcome,
  });
}

export const json = async (path, options) => (await call(path, options)).json();

export const form = (fields) => ({ method: "POST", body: new URLSearchParams(fields) });
