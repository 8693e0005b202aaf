// player.js PLATFORM EDGE TOKEN: the scenario's game, in Node or in a browser that dies with this process.

import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

import { Commands } from "./commands.js";

const [program, edge, token] = process.argv.slice(2);
const [platform, example] = program.split("-");
const app = readFileSync("app.sql", "utf8");

async function inBrowser(): Promise<(line: string) => Promise<string>> {
  const { Browser, serveSite } = await import("./browsers.js");
  // Storage belongs to an origin, so each launch in this folder needs the same one, and nobody else may take it.
  const address = `127.${[...createHash("sha256").update(process.cwd()).digest().subarray(0, 3)].map((it) => 1 + (it % 250)).join(".")}`;
  const site = await serveSite({ address, port: 8400 });
  const page = await (await Browser.launch(platform, "profile")).tab(site.url);
  const withoutTls = (text: string) => text.replace("https://", "http://");
  await page.evaluate((options) => void (globalThis.commands = new kit.Commands(options)), {
    name: "device",
    app,
    edges: [withoutTls(edge)],
    token,
  });
  return (line) => page.evaluate((line) => globalThis.commands.run(line), withoutTls(line));
}

function inNode(): (line: string) => Promise<string> {
  const ca = readFileSync("ca.pem", "utf8");
  const commands = new Commands({ folder: "device", witnessFolder: "no-backup", app, ca, edges: [edge], token });
  return (line) => commands.run(line);
}

const run = platform === "node" ? inNode() : await inBrowser();
for await (const line of example ? ["example"] : createInterface({ input: process.stdin })) {
  console.log(await run(line));
}
process.exit();
