"""Real browsers for the cases: a site that serves the package, and tabs that run what a case gives them.

BROWSER names `chromium`, which is the default, or `firefox`.
"""

import contextlib
import fcntl
import http.server
import itertools
import json
import os
import queue
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from kit import SDK, Cluster, port, until

BROWSER = os.environ.get("BROWSER", "chromium")
PACKAGE = SDK / "javascript" / "dist"
TYPES = {".js": "text/javascript", ".wasm": "application/wasm"}

PAGE = b"""<!doctype html><link rel="icon" href="data:,"><script type="module">
const asked = new URLSearchParams(location.search);
if (asked.has("unshared")) globalThis.SharedWorker = undefined;
Object.assign(globalThis, await import(`/${asked.get("build")}/browser.js`));
globalThis.sleep = (ms) => new Promise((done) => setTimeout(done, ms));
globalThis.kindOf = (call) => call.catch((error) => error.kind ?? String(error));
const plain = (_, it) => (typeof it === "bigint" ? (Number.isSafeInteger(Number(it)) ? Number(it) : `${it}n`) : it);
for (let body = "{}"; ; ) {
  const job = await (await fetch(`/job?${asked.get("tab")}`, { method: "POST", body })).json();
  const run = async () => (async () => {}).constructor("$", job.code)(job.given);
  const outcome = await run().then((ok) => ({ ok }), (error) => ({ error: `${error.kind}: ${error.message}` }));
  body = JSON.stringify(outcome, plain);
}
</script>"""

# Begins a script that uses the store of a closed device: `store(name)` and `done(request)`.
STORE = """const done = (it) => new Promise((ok, fail) => ((it.onsuccess = () => ok(it.result)), (it.onerror = () => fail(it.error))));
const opening = indexedDB.open("driftwood device", 1);
opening.onupgradeneeded = () => ["entries", "meta"].forEach((it) => opening.result.createObjectStore(it));
const transaction = (await done(opening)).transaction(["entries", "meta"], "readwrite", { durability: "strict" });
const store = (name) => transaction.objectStore(name);
transaction.db.close();
"""

FIREFOX = {
    "network.dns.disabled": True,
    "network.proxy.type": 0,
    "network.captive-portal-service.enabled": False,
    "network.connectivity-service.enabled": False,
    "network.manage-offline-status": False,
    "network.http.max-persistent-connections-per-server": 64,
    "dom.disable_open_during_load": False,
    "browser.shell.checkDefaultBrowser": False,
    "browser.sessionstore.resume_from_crash": False,
    "browser.aboutwelcome.enabled": False,
    "datareporting.policy.dataSubmissionEnabled": False,
    "toolkit.startup.max_resumed_crashes": -1,
    "termsofuse.bypassNotification": True,
}


class Site(Cluster):
    """A cluster that lets pages of this machine sync, and a site with the package under any first folder."""

    def __init__(self, sql, edges=1, serve=()):
        super().__init__(sql, edges, serve=("--local-pages", *serve))
        self.plain = [it.replace("https:", "http:") for it in self.urls]
        self.tabs, self.browsers = {}, []
        self.before_serving = lambda name: None

    def __enter__(self):
        site, tabs = self, self.tabs

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def reply(self, kind, body):
                self.send_response(200)
                self.send_header("content-type", kind)
                if self.path == "/clear":
                    self.send_header("clear-site-data", '"storage"')
                self.send_header("content-length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_GET(self):
                file = PACKAGE / self.path.rsplit("/", 1)[1].split("?")[0]
                site.before_serving(file.name)
                self.reply(*((TYPES[file.suffix], file.read_bytes()) if file.suffix in TYPES else ("text/html", PAGE)))

            def do_POST(self):
                tab = tabs[self.path.split("?")[1]]
                tab.outcomes.put(json.loads(self.rfile.read(int(self.headers["content-length"]))))
                self.reply("application/json", json.dumps(tab.jobs.get()).encode())

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port()), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.origin = f"http://127.0.0.1:{server.server_port}"
        return super().__enter__()

    def __exit__(self, *_):
        for browser in self.browsers:
            browser.kill()
        super().__exit__()

    def browser(self, profile="profile", **options):
        self.browsers.append(Browser(self, self.dir / profile, **options))
        return self.browsers[-1]

    def settings(self, subject="phone-1", **more):
        """The options of `Device.open`."""
        usual = dict(name="device", app=self.sql, edges=self.plain, persist=False, syncIntervalMs=0)
        return usual | ({} if "token" in more else {"token": self.token(subject)}) | more


class Tab:
    def __init__(self):
        self.jobs, self.outcomes, self.target = queue.Queue(), queue.Queue(), None

    def begin(self, code, given=None):
        self.jobs.put(dict(code=code, given=given))

    def outcome(self, seconds=60):
        """Raises `queue.Empty` if the page has not answered by then."""
        outcome = self.outcomes.get(timeout=seconds)
        assert "error" not in outcome, outcome["error"]
        return outcome.get("ok")

    def __call__(self, code, given=None, seconds=60):
        """Runs the body of an async function, in which `$` is `given`."""
        self.begin(code, given)
        return self.outcome(seconds)

    def open(self, settings, *names):
        """Opens the device as `phone`, and subscribes."""
        self("globalThis.phone = await Device.open($[0]); for (const it of $[1]) await phone.subscribe(it)", [settings, names])
        return self

    def deliver(self):
        """Syncs until that is safe and current."""
        synced = until(lambda: self("const it = await kindOf(phone.sync()); return it.safe && it.current"), 40)
        assert synced, self("return kindOf(phone.sync())")


class Browser:
    def __init__(self, site, profile, name=BROWSER, preferences=(), words=(), apart=()):
        """Firefox begins with a tab for each of the arguments of `tab` in `apart`, and gives each a process."""
        self.site, self.name, self.ids, self.first = site, name, itertools.count(1), None
        profile.mkdir(exist_ok=True)
        how = dict(env=site.env | {"HOME": str(site.dir)}, stdin=subprocess.DEVNULL, start_new_session=True)
        how |= dict.fromkeys(["stdout", "stderr"], open(site.dir / "browser.log", "ab"))
        if name == "firefox":
            lines = [f"user_pref({json.dumps(k)}, {json.dumps(v)});\n" for k, v in (FIREFOX | dict(preferences)).items()]
            (profile / "user.js").write_text("".join(lines))
            self.first, url = self._new_tab()
            made = [self._new_tab(**it) for it in apart]
            self.apart, words = [tab for tab, _ in made], [*words, *(url for _, url in made)]
            program = shutil.which("firefox-esr") or "firefox"
            self.process = subprocess.Popen([program, "--headless", "--no-remote", "--profile", profile, *words, url], **how)
            for tab in [self.first, *self.apart]:
                tab.outcome()
            return
        for it in profile.glob("Singleton*"):
            it.unlink()
        (theirs_in, ours_out), (ours_in, theirs_out) = os.pipe(), os.pipe()
        high = [fcntl.fcntl(it, fcntl.F_DUPFD, 100) for it in (theirs_in, theirs_out)]
        flags = "--headless --no-sandbox --no-first-run --disable-gpu --no-proxy-server --disable-component-update"
        flags += " --disable-background-networking --remote-debugging-pipe"
        command = ["chromium", *flags.split(), "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", *words]
        shell = ["bash", "-c", f'exec "$@" 3<&{high[0]} 4>&{high[1]}', "bash"]
        self.process = subprocess.Popen([*shell, *command, f"--user-data-dir={profile}", "about:blank"], pass_fds=high, **how)
        for it in [theirs_in, theirs_out, *high]:
            os.close(it)
        self.pipe, self.answers = ours_out, queue.Queue()
        threading.Thread(target=self._listen, args=[ours_in], daemon=True).start()
        self.apart = [self.tab(**it) for it in apart]

    def _listen(self, pipe):
        rest = b""
        while more := os.read(pipe, 1 << 16):
            *whole, rest = (rest + more).split(b"\0")
            for message in map(json.loads, whole):
                if "id" in message:
                    self.answers.put(message)

    def _new_tab(self, build="v1", shares=True):
        name = str(len(self.site.tabs))
        self.site.tabs[name] = Tab()
        return self.site.tabs[name], f"{self.site.origin}/?tab={name}&build={build}" + ("" if shares else "&unshared")

    def tell(self, method, tab=None, **params):
        """Chromium only: one command of its DevTools protocol, to the browser or to a tab."""
        message = dict(id=next(self.ids), method=method, params=params)
        if tab:
            message["sessionId"] = self.tell("Target.attachToTarget", targetId=tab.target, flatten=True)["sessionId"]
        os.write(self.pipe, json.dumps(message).encode() + b"\0")
        while (answer := self.answers.get(timeout=60))["id"] != message["id"]:
            pass
        assert "error" not in answer, answer
        return answer["result"]

    def tab(self, build="v1", shares=True, **options):
        """Pages of two `build`s load the package from two URLs. Unless it `shares`, it sees no shared workers."""
        tab, url = self._new_tab(build, shares)
        if self.first:
            self.first("open($, '_blank', 'noopener')", url)
        else:
            tab.target = self.tell("Target.createTarget", url=url, **options)["targetId"]
        tab.outcome()
        return tab

    def processes(self, thread=None):
        """The ids of the processes that run its pages, or of those that have a `thread` with such a name."""
        found = []
        for it in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                words = (it / "cmdline").read_text().replace("\0", " ").split()
                runs_pages = "--type=renderer" in words or words[-1:] == ["tab"]
                names = "".join(task.read_text() for task in it.glob("task/*/comm"))
                if runs_pages and os.getpgid(int(it.name)) == self.process.pid and (thread or "") in names:
                    found.append(int(it.name))
        return found

    def hosts_of_workers(self):
        """The ids of the processes in which the site's shared workers run."""
        if self.name == "chromium":
            return self.processes("SharedWorker")
        return [it for it in self.processes("DOM Worker") if "Isolated" in Path(f"/proc/{it}/comm").read_text()]

    def kill(self):
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            time.sleep(0.5)


def files_with(profile, text):
    """The files of a closed browser's IndexedDB that have `text`."""
    files = [it for it in profile.rglob("*") if it.is_file() and {"IndexedDB", "idb"} & set(it.parts)]
    return [it for it in files if text.encode() in it.read_bytes()]
