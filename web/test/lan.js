// Gives a file of tests a network of its own, which reaches nothing else, and whose router it can replace.
//
// Import this first. It runs the file again in new namespaces. The tests and their browsers are then one machine of that
// network, and every lifeboat command runs on another.
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

const namespaces = ["--map-root-user", "--net", "--mount"];

if (!process.env.LIFEBOAT_ON_LAN) {
  if (spawnSync("unshare", [...namespaces, "ip", "link", "add", "lan0", "type", "veth"]).status !== 0) {
    console.error("These tests need Linux, with unshare, nsenter and ip, and leave to make namespaces.");
    process.exit(process.env.CI ? 1 : 0);
  }
  const folder = mkdtempSync(join(tmpdir(), "lifeboat-lan-"));
  const env = {
    ...process.env,
    LIFEBOAT_ON_LAN: process.env.LIFEBOAT ?? fileURLToPath(new URL("../../bin/lifeboat", import.meta.url)),
    LIFEBOAT: join(folder, "lifeboat"),
  };
  const again = [process.execPath, "--experimental-websocket", ...process.execArgv, ...process.argv.slice(1)];
  const { status } = spawnSync("unshare", [...namespaces, ...again], { stdio: "inherit", env });
  rmSync(folder, { recursive: true });
  process.exit(status ?? 1);
}

// This holds the server's namespace, and ends when this process does.
const holder = spawn("unshare", ["--net", "sh", "-c", "echo; exec cat"], { stdio: ["pipe", "pipe", "inherit"] });
await once(holder.stdout, "data");
holder.stdout.destroy();
holder.unref();
/** @type {import("node:net").Socket} */ (holder.stdin).unref();

const atServer = `nsenter --net --target ${holder.pid}`;
writeFileSync(process.env.LIFEBOAT ?? "", `#!/bin/sh\nexec ${atServer} "$LIFEBOAT_ON_LAN" "$@"\n`, { mode: 0o755 });

/** @type {(enter: string, commands: string[]) => void} */
const ip = (enter, commands) => void execFileSync("sh", ["-c", `${enter} ip -batch -`], { input: commands.join("\n") });

/** Changes the network of the phones' machine. @param {...string} commands For ip. */
export const atPhones = (...commands) => ip("", commands);

/**
 * Gives both machines their addresses, as a router does. The phones' machine gets the server's subnet.
 * @param {string} server Its address.
 * @param {string} [router] The router's own. Nothing answers there.
 */
export function useRouter(server, router = server.replace(/\d+$/, "1")) {
  /** @param {string} own */
  const lease = (own) => ["addr flush dev lan0", `addr add ${own}/24 dev lan0`, `route add default via ${router}`];
  ip(atServer, lease(server));
  atPhones(...lease(router.replace(/\d+$/, "200")));
}

atPhones(`link add lan0 type veth peer name lan0 netns ${holder.pid}`);
// An IPv6 address would appear a second later, and a browser drops its requests at any such change.
for (const enter of ["", atServer]) ip(enter, ["link set lo up", "link set lan0 addrgenmode none", "link set lan0 up"]);
