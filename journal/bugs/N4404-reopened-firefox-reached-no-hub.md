# N4404. A reopened Firefox reached no hub (part of the known issue D2)

**Found by** a model, in 0.8.0.

**It showed** with mobile data on, or on a Wi-Fi with no gateway. Once the app had been reopened, its records stayed on the phone through any later outage.

**Cause and fix** are in [other browsers](../other-browsers.md#firefox-and-hubs-fixed-in-part). The app now dials from a frame that came from the server.

**Test.** "Firefox that was reopened beside its server reaches a hub with no gateway", in `web/test/engines.test.js`.

**Cost.** One request each time that Firefox opens the app, and one more with each question about the release until that is answered.

**What is left.** An app that is reopened during the outage, or whose server has moved, has no such frame.
