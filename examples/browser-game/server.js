// server.js DRIFTWOOD PACKAGE FOLDER: the game's backend. It runs a cluster in FOLDER, serves the page, and issues tokens.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { extname, join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

const ADS = ["Lighthouse Coffee", "Juniper Bicycles", "Tidewater Books", "Northfield Seeds", "Harbour Cinema"];
const CAP = 10;
/** @type {Record<string, string>} */
const TYPES = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };

const here = fileURLToPath(new URL(".", import.meta.url));
const { positionals, values } = parseArgs({
  allowPositionals: true,
  options: { port: { type: "string", default: "8300" }, app: { type: "string", default: join(here, "../pinecrest/app.sql") } },
});
const [driftwood, sdk, folder] = positionals;

const up = spawn(driftwood, ["cluster", "up", values.app, "--cluster", folder, "--json"], { stdio: ["ignore", "pipe", "inherit"] });
up.on("exit", (code) => process.exit(code));
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => up.kill());
process.on("exit", () => up.kill());
/** @type {{ profile: string, edges: { url: string }[] }} */
const ready = JSON.parse((await once(createInterface({ input: up.stdout }), "line"))[0]);
// `cluster up` lets pages on localhost sync by plain HTTP.
const edges = ready.edges.map((edge) => edge.url.replace("https:", "http:"));

/** @param {string[]} words */
const run = (...words) => execFileSync(driftwood, words, { encoding: "utf8", env: { ...process.env, DRIFTWOOD_PROFILE: ready.profile } });

const campaigns = ADS.map((text, index) => ({ id: index + 1, contract: 1, cap: CAP, payload: btoa(text) }));
for (const [table, rows] of Object.entries({ contracts: [{ id: 1, active: true }], campaigns })) {
  // An operator may have changed the rows since the last start.
  if (run("read", table, "--all", "--json").trim() !== "") continue;
  const file = join(folder, `${table}.jsonl`);
  writeFileSync(file, rows.map((row) => JSON.stringify(row)).join("\n"));
  run("import", table, file);
}

const files = new Map([
  ["/", join(here, "index.html")],
  ["/game.js", join(here, "game.js")],
  ["/service-worker.js", join(here, "service-worker.js")],
  ["/app.sql", values.app],
]);
for (const name of readdirSync(join(sdk, "dist")).filter((name) => extname(name) in TYPES)) {
  files.set(`/driftwood/${name}`, join(sdk, "dist", name));
}

const server = createServer((request, response) => {
  const { pathname, searchParams } = new URL(request.url ?? "/", "http://localhost");
  const [file, subject] = [files.get(pathname), searchParams.get("subject") ?? ""];
  if (file) {
    response.setHeader("content-type", TYPES[extname(file)] ?? "text/plain").end(readFileSync(file));
  } else if (pathname === "/files.json") {
    response.end(JSON.stringify([...files.keys()]));
  } else if (pathname === "/sign-in" && /^\w[\w-]{35}$/.test(subject)) {
    response.end(JSON.stringify({ edges, token: run("token", subject, "--role", "phone", "--cluster", folder).trim() }));
  } else {
    response.writeHead(404).end();
  }
});
await once(server.listen(Number(values.port), "127.0.0.1"), "listening");
const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
console.log(`Open http://localhost:${port}/ in a browser. Ctrl-C stops the cluster and this server, and the page goes on.`);
