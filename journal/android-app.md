# The Android app

## The problem

A browser runs nothing while a phone is locked, so a rebuild waited for someone to find and open each phone. The engine
could already run natively. What it lacked on Android was something to keep it alive, and no device or emulator was to be had.

## Building it

| Option | Result |
| --- | --- |
| Google's SDK | Could not be had. |
| Debian 12 and 13 | They have `aapt`, `zipalign` and `apksigner`, but no dexer and no `android.jar`. |
| conda-forge | Nothing under `r8`, `d8`, `android-sdk`, `bundletool` or `jadx`. |
| A dexer inside a third party's npm package, with our own stubs | An earlier trial did this. A wrong stub compiles, and fails only on a phone. |
| Debian 11's `dalvik-exchange` and `libandroid-23-java` | Chosen. They are plain Java and signed by Debian, and the compiler checks every call against a real `android.jar`. |

That jar is Android 6's. Four members of Android 8 are called by name in `Api26.java`, and one is overridden, so no compiler has checked those five.
The APK is 12.6 MB, nearly all of it the engine, and 14.3 MB if the web app was built first.

## Decisions

- **A child process, and not a library.** A Go library for Android needs cgo and Google's NDK. The cost is that Android's
  choice of network does not cover the child, so each socket is lent to the shell. 32-bit Arm needs cgo either way, and is left out.
- **The key is derived.** A random key wrapped by the Keystore is one more file whose damage loses the phone. An HMAC by a
  Keystore key needs no file. The key is made only while there is no folder of records, because a Keystore that is failing can report that it has no such key.
- **An alarm is never cancelled.** A stale one costs a round. It also restarts an app that Android has killed.
- **No link opens the app.** Android 12 gives an `https` link to an app only for a verified domain, and a scheme of our own
  would let any app or page feed it an invitation. The app's own scanner is still one scan.
- **The APK lies beside the program.** In the data folder it would die with the server. Inside the binary, the engine would have to contain itself, and a site could not use its own key.
- **It is served over HTTPS only,** past the same warning as the certificate. Plain HTTP would be no more trustworthy.
- **The hash is on the slip.** A check by the download page, or by the app, would be made by the very thing that is in doubt. Stock Android shows no checksums, so the manual says when to use a cable.
- **Moving from the web app is retiring.** Copying the browser's store would make a clone. Retiring already waits until every write is safe.

## Testing it

The stand-in takes Android's classes from `android.jar`, and replaces their bodies with a table of behaviours. Two of Android's
rules are imposed by the kernel and not by the table: a seccomp filter refuses netlink, and the Wi-Fi has a route only for marked sockets.

| Planted fault | The step that then fails |
| --- | --- |
| The shell binds no socket | Enrolling |
| The socket for browsers is not bound, as it was not while Pion's listener hid it | Answering as a hub |
| Pion lists the interfaces, as it does by default | Answering as a hub |

Wrong guesses:

- Debian 12's QEMU 7.2 was to run the engine. It refuses the socket option that picks a multicast interface, so the test unpacks Debian 13's, which is static.
- The first story had one phone, which never slept. That was right: its write had no copies.
- Every file input was taken for the camera's, until referrals needed a file picker.
