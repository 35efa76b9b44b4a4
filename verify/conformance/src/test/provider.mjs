// A real OpenID Connect provider on loopback, with a new key at each start.
// Usage: node provider.mjs FOLDER_WITH_NODE_MODULES PORT

import { generateKeyPairSync, randomUUID } from "node:crypto";
import { createRequire } from "node:module";
import { join } from "node:path";

const [folder, port] = process.argv.slice(2);
const { default: Provider } = await import(createRequire(join(folder, "any.js")).resolve("oidc-provider"));
const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });

const client = (name) => ({
  client_id: name,
  client_secret: "secret",
  grant_types: ["client_credentials"],
  redirect_uris: [],
  response_types: [],
});

new Provider(`http://127.0.0.1:${port}`, {
  clients: [client("dashboard"), client("brief")],
  jwks: { keys: [{ ...privateKey.export({ format: "jwk" }), kid: randomUUID() }] },
  features: {
    devInteractions: { enabled: false },
    clientCredentials: { enabled: true },
    resourceIndicators: {
      enabled: true,
      getResourceServerInfo: (_, audience) => ({ scope: "", audience, accessTokenFormat: "jwt" }),
    },
  },
  extraTokenClaims: () => ({ groups: ["readers"] }),
  ttl: { ClientCredentials: (_, __, { clientId }) => (clientId === "brief" ? 1 : 3600) },
}).listen(Number(port), "127.0.0.1", () => console.log("listening"));
