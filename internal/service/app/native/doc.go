// Package native runs the phone app outside a browser: the engine of package app on a real disk and real sockets, with the
// same screens served on a loopback address.
//
// These invariants hold:
//
//  1. One site is open at a time: the one that the settings name. The others' folders stay as they were left.
//  2. The engine does all its work with no screen open, erasing a retired phone included.
//  3. Nothing on the loopback address answers without the secret, which is new at each start and is never stored.
//
// # The shell
//
// A shell is a platform's own program, such as the Android app, that starts `lifeboat phone app` and shows its screens. The
// engine decides everything. The shell passes on what only the platform knows, and does what only the platform can.
//
//	lifeboat phone app --data DIR --shell --zone Africa/Juba --bind-sockets @NAME
//
// The arguments mean this:
//
//   - `--data DIR`: A private folder that is left out of backups. It holds every site's records and the app's settings. The
//     web view keeps nothing that matters.
//   - `--shell`: Standard input and output carry the lines below. The engine saves its writes and exits when its input closes.
//   - `--zone NAME`: The device's time zone.
//   - `--bind-sockets ADDRESS`: Optional. See Binding sockets.
//
// Lines are ASCII, with words separated by one space. Each side ignores a line that it does not know. Logs go to standard
// error. If the engine exits, the shell blanks its web view, and starts the engine again.
//
// # Lines from the shell
//
// Each is given with the time at which it is sent.
//
//   - `key HEX`: First, at every start. See The key.
//   - `screen on`, `screen off`: At the start, and at each change. `off` means dark or locked, and is assumed until the shell
//     says.
//   - `charging yes`, `charging no`: Likewise. `no` is assumed.
//   - `battery low`, `battery fine`: Likewise. It is low at a fifth or less, and `fine` is assumed.
//   - `network INDEX ADDRESS/BITS...`: At the start, and whenever the Wi-Fi or its addresses change: the interface's index and
//     its addresses, as in `network 31 192.168.1.57/24`.
//   - `network none`: There is no Wi-Fi. This is assumed.
//   - `alarm`: The alarm that `sleep` asked for has rung. The shell takes its wake lock before it writes this line. The engine
//     always answers with `awake` or `sleep`.
//
// # Lines from the engine
//
// Each is given with what the shell must do.
//
//   - `open http://127.0.0.1:PORT/?secret=SECRET`: Load that address in its web view. It comes once, and is new at each start.
//     To enrol from a link, add the link's `#join=…` and `&at=HOST:PORT`, with the host and port of the link.
//   - `awake`: Hold a wake lock and a multicast lock. An alarm may stay set. It also does so from the engine's start until the
//     first `sleep`. Each change of screen, charger or network is answered so.
//   - `sleep MILLISECONDS`: Set the one alarm for that long from now, on a clock that runs while the device sleeps. Then
//     release both locks.
//
// # The screens
//
// A shell must answer `getUserMedia` for the scanner, and a file input for photos. If its web view cannot print or download,
// it gives the page the `lifeboatShell` that `web/app/shell.js` describes. It must tell the web view when it is out of sight,
// since a visible screen keeps the engine awake.
//
// Every request needs the secret. The first address sets a cookie that gives the app's files and nothing else. A call of the
// engine is `POST /engine/lifeboat/METHOD` with `Authorization: Bearer SECRET` and the argument as JSON. `lifeboat` names the
// first site's store, and `web/app/types.d.ts` lists the methods. The answer is 200 with JSON, or 422 with the reason as text.
//
// # The key
//
// The shell derives 32 bytes from a key in the platform's key store, and sends them as 64 hex digits. They encrypt the key of
// each site's records. With other bytes the engine cannot open its records, says so on its screen, and changes nothing. With
// no shell, the keys are in files beside the records, as for `phone run`. So a folder is used either always with a shell, or
// never.
//
// # Binding sockets
//
// Android sends traffic to mobile data if the Wi-Fi has no internet. With `--bind-sockets`, the engine lends the shell each
// socket that it dials, or uses for mDNS or for browsers, unless it is for loopback. It connects to that Unix stream socket
// (`@` starts an abstract name), and sends one byte with the descriptor attached. The shell checks that the caller is its own
// user, binds the socket to the Wi-Fi, closes its copy, and closes the connection. The engine waits two seconds for that at
// most.
package native
