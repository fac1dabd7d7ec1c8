// Shares a document and a folder. Usage: node quickstart.js AGENT_SOCKET
import console from "node:console";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import process from "node:process";
import { text } from "node:stream/consumers";

const TIMEOUT_MS = 60_000;

/**
 * Calls the agent. Rejects unless there is a verified answer; never treat that as permission.
 *
 * @param {string} path The endpoint.
 * @param {Record<string, unknown>} fields The JSON body.
 * @returns {Promise<Record<string, unknown>>} The verified answer.
 */
async function post(path, fields) {
  const request = http.request({
    socketPath: process.argv[2] ?? "agent.sock",
    method: "POST",
    path,
    headers: { "Content-Type": "application/json" },
    timeout: TIMEOUT_MS,
  });
  request.on("timeout", () => request.destroy(new Error(`${path} timed out`)));
  request.end(JSON.stringify(fields));
  const [response] = /** @type {[http.IncomingMessage]} */ (await once(request, "response"));
  const body = await text(response);
  if (response.statusCode !== 200) {
    throw new Error(`${path} returned status ${response.statusCode}: ${body}`);
  }
  return JSON.parse(body);
}

/**
 * Like `post`, for a write. The agent does not send it after this call times out.
 *
 * @param {string} path The endpoint.
 * @param {Record<string, unknown>} fields The JSON body.
 */
function write(path, fields) {
  return post(path, { ...fields, deadline_ms: Date.now() + TIMEOUT_MS });
}

const access = { document: "roadmap", principal: "user:alice" };

await write("/v1/grant", { ...access, role: "editor" });
console.log((await post("/v1/check", access)).decision); // allowed
await write("/v1/revoke", access);
console.log((await post("/v1/check", access)).decision); // denied

const link = `link:${randomUUID()}`;
await write("/v1/set-parent", { document: "budget", parent: "plans" });
for (const lifetime of ["7d", "0s"]) {
  const grant = { document: "plans", principal: link, role: "viewer", expires_at: lifetime };
  await write("/v1/grant", grant);
  const result = await post("/v1/check", { document: "budget", principal: link });
  console.log(result.decision); // allowed, and then denied
}
