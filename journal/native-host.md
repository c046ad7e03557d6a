# One app on two hosts

## The problem

The app ran only in a browser's worker. So it did nothing while a phone was locked, needed the site's certificate, and could not be a hub.
`phone run` had none of those limits, and no screens.

## The adapter

| Option | Why not, or why |
| --- | --- |
| A first trial kept the worker, had it forward calls by `fetch`, and patched a string in `sites.js` as it was served. | It breaks silently when that file changes. |
| Screens ask which host they are on. | Every screen would have two paths, and browsers would download both. |
| Three files (`engine.js`, `device.js`, `install.js`), which the native host serves its own versions of. | Chosen. `web/native/adapter.ts` fails the type check if the two export different things. |

On the Go side, `app.Config.StartHost` is the one hook: it adds mDNS, listening and sleep to the same engine.

## What a browser had been doing for us

- **Giving the engine its turns.** The page's loop called `work`, and it was the page that erased a retired phone. The host now does both when no screen has called for 3 s.
- **Keeping settings.** `localStorage` belongs to an origin, and the port is new at each start. A fixed port could be taken by another app. So the PIN and the
  list of sites are in a file, written by a synchronous request because the page may reload at once. A failed write leaves them in force in memory:
  the first version would have kept staff out of a phone with a full disk, since a right PIN resets a counter.
- **Atomic syncs.** The chart cache needs all of a sync or none. `diskstore` keeps a prefix of puts, and may undo deletes. Dropping the cache after each unclean stop would lose
  charts whenever Android kills the process, perhaps with no server to fetch them from. Rewriting it whole is up to 10 MB for each write. An embedded database would have been a
  second way to handle damage and purging. `atomicstore` puts an index over `diskstore` instead. None of the alternatives was built.

## The secret

A cookie alone, as in the trial, is sent to every port of 127.0.0.1, so another local program could be handed it. The cookie now opens only the app's files,
which are public anyway. Calls need the secret in a header, which another origin can neither read nor add.

## Testing both

Each file in `web/test/on-native` is one import, so both hosts' tests share one pool of processes. Two stories failed at first, and the product was right:
they assume that phones are apart in an outage, and native phones found each other and warned of the second registration. Whether they did so in time
would have been a race. So those stories' phones do not listen, by a hidden flag, and `pockets.test.js` has phones that do. Three cases that set the engine's clock run only in the browser.
