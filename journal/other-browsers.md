# Other browsers

**The problem.** Only Chromium was tested. A study in Firefox and WebKitGTK found that an unfit browser used up its slip and then broke, and that Firefox was late for a rebuild.

## Checking before the slip is used

| Option | Result |
| --- | --- |
| Supply `toSorted` and its kind, for older browsers | Turned down. The styles need `:has`, and the forms `inert`, so it would gain five versions of Chrome, which no test could run. |
| Check in `main.js` | Not enough. Android 8's own web view cannot parse the modules, and shows a blank page. |
| A plain script of its own, which fetches its sentence | **Chosen**, for age. Whether the browser may keep records is checked in `device.js`, since the native app needs none of that. |

The first draft stopped every old browser. That would strand the unsent records of a phone that had joined under 0.8.0, so such a phone is warned and goes on.
A missing `navigator.storage` is no fault: it now counts as a refusal to persist, which already had its notice.

## Firefox and the rebuild

Firefox delays each WebSocket to an address that has failed, by up to a minute. It does not delay a fetch. So in Firefox the app opens a socket only once a `HEAD` has been answered.

| After an outage of 70 s, one run each | The banner went after |
| --- | --- |
| Before | 22.6 s |
| Asking first | 1.2 s |

Asking in every browser would need no detection. But it adds a TLS handshake for each browser just when the channel is fullest, and Chromium's own delay is at most 5 s. That was not measured.
A test of the real delay takes minutes. So CI gives Chromium the name of Firefox, and requires that no socket is opened while the server is down.

## Firefox and hubs: fixed in part

Without leave to use the camera, Firefox offers WebRTC only one of its addresses: that which leads to the page's server, or else the default route's. A page from the service worker has no server.

| A reopened Firefox, on a Wi-Fi with no gateway | Its write |
| --- | --- |
| As it comes | Stays on the phone, which says that it is alone |
| With the camera always allowed | Is copied |

A connection goes by the document of the window that makes it. So the app loads `/healthz` in a frame that may run no script, and dials from that. These are the addresses that Firefox 153 offered with no gateway:

| The window's document | Offered |
| --- | --- |
| From the service worker | None |
| A frame from the server, with or without leave to run scripts | The Wi-Fi's |
| The same frame from the HTTP cache, with the server gone | None |

That covers an app which has been open at any time when the server answered at the app's own address. A frame from a hub, or from a server at another address, is of another origin and cannot be used.
For the rest (D2), which has a test that is expected to fail, we found nothing that a page can do but to hold the camera open, and turned that down. The manual says to have the permission remembered, and so does **More** while such a phone is alone.

## The tests

Playwright drives only its own builds, so `web/test/engines.js` speaks WebDriver BiDi to Firefox, and WebDriver to WebKitGTK. Neither ignores a certificate's errors.

- With three hubs, the browser need not be among a write's three keepers, so a rebuild from it alone would fail by chance. The site has two hubs, which are killed before the rebuild.
- A scripted click can come within the 400 ms in which a form ignores a press. Waiting for that to end leaves a millisecond's race, so the test presses until the form closes.
- WebKit's screenshot hung on one page. Screenshots are taken only when `SHOTS` is set.

## Left as it was

`discovery` answers a query from outside the machine's subnets, and never probes for its name. Both differ from RFC 6762. What it gives is only a hint, and neither was seen to do harm.
