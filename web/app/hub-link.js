// Opens a data channel to a hub for the engine, because a worker has no RTCPeerConnection. This only carries bytes: the
// engine chooses the hubs, and checks who they are. Go's internal/host/rtc is the hub's end.
//
// Each link has a MessagePort. The engine sends a chunk, or null to close the link. The page sends { kind, bytes }:
//
//   answered  something is listening at the address
//   opened    with the fingerprint of this end's certificate
//   chunk     with what the hub sent
//   sent      the engine may send its next chunk
//   closed

/** @typedef {{ ip: string, port: number, fingerprint: Uint8Array }} Hub */

/** The engine waits while the browser has more than this still to send. */
const mostBufferedBytes = 64 << 10;
/** How long the last chunks get to leave once the engine has closed a link. */
const lastChunksMs = 1_000;

/** A window that came from the server over the network, if one is needed. @type {typeof globalThis | undefined} */
let servedWindow;

/**
 * Firefox dials only from the address by which a window's document came, or else by the default route, which may be mobile
 * data or missing. The app's own document comes from the service worker. So this loads one from the server, to dial from.
 * It may run no script, since anybody with a certificate for the address could have sent it.
 */
export function learnRouteToSite() {
  if (servedWindow || !navigator.userAgent.includes("Firefox/")) return;
  document.getElementById("route")?.remove(); // the server did not answer
  const frame = Object.assign(document.createElement("iframe"), { id: "route", src: "/healthz" });
  frame.sandbox.add("allow-same-origin");
  frame.onload = () => {
    servedWindow = frame.contentDocument?.defaultView ?? undefined; // a page of error is of another origin
  };
  document.head.append(frame);
}

/**
 * Writes the answer that a signalling server would have brought from the hub.
 * @param {Hub} hub
 * @param {string} password This end's ICE password. The hub learns it from the first packet, as its own user name.
 */
function answerOf({ ip, port, fingerprint }, password) {
  const hex = Array.from(fingerprint, (byte) => byte.toString(16).padStart(2, "0").toUpperCase());
  return [
    "v=0",
    "o=- 0 0 IN IP4 0.0.0.0",
    "s=-",
    "t=0 0",
    "a=ice-lite",
    "m=application 9 UDP/DTLS/SCTP webrtc-datachannel",
    "c=IN IP4 0.0.0.0",
    "a=mid:0",
    `a=ice-ufrag:${password}`,
    `a=ice-pwd:${password}`,
    `a=fingerprint:sha-256 ${hex.join(":")}`,
    "a=setup:passive",
    "a=sctp-port:5000",
    `a=candidate:1 1 udp 1 ${ip} ${port} typ host`,
    "",
  ].join("\r\n");
}

/**
 * Reads the rest of the line of a connection's own description that starts with a prefix.
 * @param {RTCPeerConnection} connection
 * @param {string} prefix
 */
function ownAttribute(connection, prefix) {
  const line = connection.localDescription?.sdp.split("\r\n").find((one) => one.startsWith(prefix));
  if (!line) throw new Error(`The browser's offer has no ${prefix}`);
  return line.slice(prefix.length);
}

/**
 * Resolves to the fingerprint of this end's certificate, once the channel is open.
 * @param {RTCPeerConnection} connection
 * @param {RTCDataChannel} channel
 * @param {Hub} hub
 */
async function dial(connection, channel, hub) {
  const opened = new Promise((resolve) => (channel.onopen = resolve));
  await connection.setLocalDescription();
  await connection.setRemoteDescription({ type: "answer", sdp: answerOf(hub, ownAttribute(connection, "a=ice-pwd:")) });
  await opened;
  return Uint8Array.from(ownAttribute(connection, "a=fingerprint:sha-256 ").split(":"), (hex) => parseInt(hex, 16));
}

/**
 * Dials a hub, and passes chunks between it and the engine until either closes the link.
 * @param {Hub} hub
 * @param {MessagePort} engine
 */
export async function linkToHub(hub, engine) {
  /** @type {(kind: "answered" | "opened" | "chunk" | "sent" | "closed", bytes?: Uint8Array) => void} */
  const tell = (kind, bytes) => engine.postMessage({ kind, bytes });
  /** @type {RTCPeerConnection | undefined} */
  let connection;
  const close = () => {
    tell("closed");
    engine.close();
    connection?.close();
  };
  try {
    connection = new (servedWindow ?? globalThis).RTCPeerConnection({ iceServers: [] });
    connection.oniceconnectionstatechange = () => {
      const state = connection?.iceConnectionState;
      if (state === "connected") tell("answered");
      if (state === "disconnected" || state === "failed") close(); // a hub that is destroyed closes nothing
    };
    const channel = connection.createDataChannel("", { negotiated: true, id: 0 });
    channel.binaryType = "arraybuffer";
    channel.onclose = close;
    channel.onmessage = ({ data }) => (typeof data === "string" ? close() : tell("chunk", new Uint8Array(data)));
    engine.onmessage = ({ data }) => {
      if (data) send(channel, data).then(() => tell("sent"), close);
      else setTimeout(close, channel.readyState === "open" ? lastChunksMs : 0);
    };
    tell("opened", await dial(connection, channel, hub));
  } catch {
    close(); // the engine tries another hub, and the banner says if there is none
  }
}

/**
 * Sends a chunk, and resolves once there is room for another.
 * @param {RTCDataChannel} channel
 * @param {Uint8Array<ArrayBuffer>} chunk
 */
async function send(channel, chunk) {
  channel.bufferedAmountLowThreshold = mostBufferedBytes;
  channel.send(chunk);
  if (channel.bufferedAmount > mostBufferedBytes) await new Promise((low) => (channel.onbufferedamountlow = low));
}
