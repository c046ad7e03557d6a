// Keeps a port for one site, so that no other test is given it while that site's server is down.
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";

// Systems hand out ports from 32768 up to whoever asks for any, and the Go tests choose theirs from 10000 up.
const [lowestPort, ports] = [7500, 1250];
const host = "127.0.0.1";

/**
 * Listens on a port, or gives nothing if it is taken.
 * @param {number} port
 */
function take(port) {
  const listener = createServer().listen(port, host).unref();
  return once(listener, "listening").then(
    () => listener,
    (error) => (error.code === "EADDRINUSE" ? undefined : Promise.reject(error)),
  );
}

/**
 * Resolves to a free loopback address, as host:port, which stays reserved until this process ends.
 *
 * Each port has a twin in the range above, and belongs to the test that listens on that.
 * @returns {Promise<string>}
 */
export async function reserveAddress() {
  const first = randomInt(ports);
  for (let n = 0; n < ports; n++) {
    const port = lowestPort + ((first + n) % ports);
    const trial = (await take(port + ports)) && (await take(port));
    if (!trial) continue;
    await new Promise((closed) => trial.close(closed));
    return `${host}:${port}`;
  }
  throw new Error(`no port is free from ${lowestPort}`);
}
