// Keeps a port for one site, so that no other test is given it while that site's server is down.
import { once } from "node:events";
import { connect, createServer } from "node:net";

/**
 * Resolves to a free loopback address, as host:port, which stays reserved until this process ends.
 *
 * An idle connection is bound to the port. The system gives a bound port to nobody who asks for any free one. But the
 * connection does not listen, so a server can listen there, and callers are refused while none does.
 * @returns {Promise<string>}
 */
export async function reserveAddress() {
  const host = "127.0.0.1";
  const farEnd = createServer((socket) => socket.unref()).listen(0, host);
  await once(farEnd, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (farEnd.address());
  const holder = connect({ host, port, localAddress: host });
  await Promise.all([once(holder, "connect"), once(farEnd, "connection")]);
  holder.unref();
  farEnd.close();
  return `${host}:${holder.localPort}`;
}
