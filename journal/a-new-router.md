# A new router

**The problem.** The router stands on the server's table, so one blast takes both. On a new subnet no browser found the replacement, and its console said "Open the app on 1 more phone" while six were open.
A server that outlived its router, listening on `IP:PORT`, was never reached again and gave no warning. Where multicast was blocked, giving four phones the address helped none of the other 32.
A model that tried this as a new user estimated 45 to 75 minutes for the shift on duty. Putting the old subnet back reconnected browsers in 1.4 s, but nothing said so.

## What a new router needs

The first plan was to record the subnet, the mask and the gateway. None is needed. A browser knows only the server's address, and learns the hubs' from the server.
So the whole record is that address, and the Wi-Fi's name and password. The console makes up a router's address and a mask that fit.

| Where to keep it | Result |
| --- | --- |
| In the kit's code | Turned down. It adds rows to retype, cannot be corrected with a pen, and 0.8.0 could not read the kit. |
| In comment lines beside the code | **Chosen.** Every release ignores them. A copy that has lost them still works, with vaguer advice. |
| Guessed by `init` from the machine's address | Turned down. A kit made at headquarters would name the wrong network, with confidence. `--setup` knows the real one, and `init` leaves blanks unless it is told. |
| On the roster alone | Not enough: at a site of browsers no phone comes, so no roster does. It overrules the kit once one has. |

## When has a server moved?

| Rule | Result |
| --- | --- |
| Its address differs from a recorded one | Turned down. Every takeover by a spare or a standby would raise it, and so would a planned move, until somebody dismissed it. |
| Its address was not on the roster when it put it there | **Chosen.** It keeps the list of phones that have not connected since, and ends by itself. A spare's address is on the roster beforehand. |

The first version struck a phone off if it had a session. Sessions from the old address take seconds to time out, so a server that outlived its router struck off every phone at once, and said nothing.
The test in namespaces caught that. A phone must now be heard after the move.

A server on `IP:PORT` could only warn, or listen everywhere, or follow its adapter. Listening everywhere would open it to a satellite link that the operator had left out. It follows the adapter, to private addresses only.

## The code that staff scan

A browser keeps an app under the address that it came from, so the camera app, given the new address, opened an empty app that asked for a slip.

- A code with the *old* address and `#server=NEW` opens the right app from its own cache. But an iPhone's camera opens Safari, whose storage is not the home-screen app's, and there it would hang on a dead address.
- **Chosen:** a small page at the new address. It says to use the app's own scanner, and off iPhones has a button for the link above. The app's scanner, 0.8.0's too, takes only the host from that code.

## Passing the address on

No new message was needed: an address is a record of the roster, which its server signs. But phones shared the roster only at a handshake and ahead of a copy. Now a new address is a third reason.
The first version failed three runs in ten. A phone that was restarted with the address had a server at once, and so dialled no hub until the rebuild was over, which waited for the very phones that it had not told.
It passed only when that phone happened to be a hub. A phone with such news and no hub now dials one, and the test always tells a phone that is no hub.
That still failed over half the time, and a second guess, about when a server counts as rebuilding, changed nothing. A trace showed the cause: the new server's list of hubs had only the told phone on it, and replaced the old list.
So such a phone also tries the hubs that last answered it.

That helps only phones that still reach each other. On a new subnet with no multicast they do not, so something must search.

| Who searches | Cost on a /24 with 180 phones | |
| --- | --- | --- |
| Each phone, for the server's port | About 23,000 probes, most of them broadcasts for unused addresses. The setting must be on the phones before the disaster. | Worked out, and not built |
| The server, for a fixed UDP port | 254 datagrams in 5 s. It can be turned on afterwards. | **Chosen**, as `--call-phones` |

It is off by default, because on a borrowed network it looks like a scan. Hubs do not call each other, so with a new subnet, no multicast and no server, writes still stay on their own phones.

## Results

Real processes in namespaces: 36 command-line phones, 10 writes a second, one run each, on a machine that was busy with other work. "Never" is 60 s.

| The router is replaced, and | Before | Now | By what |
| --- | --- | --- | --- |
| the server lives on, on `IP:PORT`: all writes safe | Never, with no warning | 2.5 s | Following the adapter |
| the server is lost too: all writes copied | 12.0 s | 2.8 s | Searching afresh when the phone's own address changes. The search had backed off while there was no network. |
| a replacement then starts: all writes safe | 2.3 s | 1.6 s | |

Without that one change the second row was 13.5 s. With no multicast and no calls, a replacement on a new subnet is never found, and says what to set. There, `router_linux_test.go` shows that one told phone brings the other three, and that calls bring all four.
`web/test/router.test.js` has three browsers lose two routers. It sets the first from the console's own sentences.

## Steps on the card

For the loss of server and router, with no standby. These are counted from the two cards by a model. Nobody has timed people.

| | 0.8.0 | Now, putting the address back | Now, keeping the new one |
| --- | --- | --- | --- |
| To start the replacement | 5 | 5 | 5 |
| Then, for the operator | The card does not name the router. The console's heading gives the wrong remedy. | 4, with their values, on the console | 2: print the poster, and put it up |
| Then, for each browser's user | Hear of the Wi-Fi and type it in, walk to the console, press three buttons, and scan | None | Scan the Wi-Fi's code, press one button, and scan |

No test has a real router, a phone's camera app, or Safari. Routers' menus differ, and some do not let their subnet be set.
