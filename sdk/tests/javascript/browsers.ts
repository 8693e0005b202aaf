// Real browsers, and the servers that a test puts before them.

import { execFileSync, spawn } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import type { AddressInfo } from "node:net";
import { extname, join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

import puppeteer, { type Browser as Driven, type Page } from "puppeteer-core";

import { until } from "./cluster.js";

const SITE = fileURLToPath(new URL("../site", import.meta.url));
const TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };

/** Neither browser looks up any name but localhost, or uses a proxy. */
const CHROMIUM = [
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.*",
  "--no-proxy-server",
  "--disable-gpu",
  "--disable-component-update",
  ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
];
const FIREFOX = { "network.dns.disabled": true, "network.proxy.type": 0, "dom.storageManager.prompt.testing": true, "dom.storageManager.prompt.testing.allow": false };

export interface Launch {
  takesAnyCertificate?: boolean;
  firefoxPreferences?: Record<string, unknown>;
}

export class Browser {
  private constructor(
    readonly driven: Driven,
    private readonly group: string,
    private readonly lifeline: { end(): void },
  ) {}

  /** It is killed with SIGKILL as soon as this process ends, however that happens. */
  static async launch(name: string, profile: string, { takesAnyCertificate, firefoxPreferences }: Launch = {}) {
    // The last browser on this profile may still be dying.
    if (existsSync(`${profile}.pid`)) await hasEnded(readFileSync(`${profile}.pid`, "utf8"));
    mkdirSync(profile, { recursive: true });
    const isFirefox = name === "firefox";
    const driven = await puppeteer.launch({
      browser: isFirefox ? "firefox" : "chrome",
      executablePath: execFileSync("sh", ["-c", `command -v ${isFirefox ? "firefox-esr" : "chromium"}`], { encoding: "utf8" }).trim(),
      userDataDir: resolve(profile),
      args: isFirefox ? [] : [...CHROMIUM, ...(takesAnyCertificate ? ["--ignore-certificate-errors"] : [])],
      extraPrefsFirefox: { ...FIREFOX, ...firefoxPreferences },
      acceptInsecureCerts: takesAnyCertificate ?? false,
      timeout: 60_000,
      protocolTimeout: 60_000,
      handleSIGTERM: false,
    });
    const group = String(driven.process()?.pid);
    writeFileSync(`${profile}.pid`, group);
    const watchdog = spawn("sh", ["-c", `read line; kill -9 -${group}`], { stdio: ["pipe", "ignore", "ignore"], detached: true });
    return new Browser(driven, group, watchdog.stdin);
  }

  async tab(url: string, before?: () => void): Promise<Page> {
    const page = await this.driven.newPage();
    page.on("pageerror", (error) => console.error("in the page:", error));
    if (before) await page.evaluateOnNewDocument(before);
    await page.goto(url, { timeout: 60_000 });
    return page;
  }

  async kill() {
    this.lifeline.end();
    await hasEnded(this.group);
  }
}

/** Waits until no thread of a process group runs. */
async function hasEnded(group: string) {
  const processes = () => execFileSync("ps", ["-e", "-L", "-o", "pgid=,stat="], { encoding: "utf8" });
  await until(() => !new RegExp(`^ *${group} +[^Z ]`, "m").test(processes()));
}

export interface Served {
  url: string;
  close(): void;
}

export interface Place {
  address?: string;
  port?: number;
  tls?: https.ServerOptions | undefined;
}

export async function serve(listener: http.RequestListener, { address = "127.0.0.1", port = 0, tls }: Place = {}): Promise<Served> {
  const server = tls ? https.createServer(tls, listener) : http.createServer(listener);
  await new Promise<void>((listening) => server.listen(port, address, listening));
  const url = `${tls ? "https" : "http"}://${address}:${(server.address() as AddressInfo).port}`;
  return { url, close: () => server.close().closeAllConnections() };
}

/** The page that Vite has built. A request for `/hang` is never answered. */
export function serveSite(place?: Place): Promise<Served> {
  return serve(({ url = "/" }, response) => {
    const path = join(SITE, url === "/" ? "index.html" : url);
    if (existsSync(path)) response.setHeader("content-type", TYPES[extname(path)] ?? "").end(readFileSync(path));
    else if (url !== "/hang") response.writeHead(404).end();
  }, place);
}

/** Passes each request on to `target`, by plain HTTP. `pass` decides what becomes of the answer. */
export function relay(
  target: string | { toString(): string },
  pass: (answer: http.IncomingMessage, response: http.ServerResponse, request: http.IncomingMessage) => void,
  place?: Place,
): Promise<Served> {
  return serve((request, response) => {
    const { method, headers } = request;
    const onward = http.request(`${target}${request.url}`, { method, headers }, (answer) => pass(answer, response, request));
    request.pipe(onward.on("error", () => response.destroy()));
  }, place);
}

export function passWhole(answer: http.IncomingMessage, response: http.ServerResponse) {
  answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers));
}
