/**
 * The Android shell. It runs Lifeboat's Go engine as a child process, and shows the engine's screens in a web view.
 * It decides nothing about records. internal/service/app/native/doc.go has the lines that the two exchange.
 *
 * <p>Invariants:
 *
 * <ol>
 *   <li>The engine's address, which contains its secret, never leaves this process: not in an intent, and not in a log.
 *   <li>While the service runs, either the wake lock is held or an alarm is set.
 *   <li>The Keystore's key is never replaced while there are records that depend on it.
 *   <li>The web view shows only the engine's pages.
 *   <li>State is touched only on the main thread, unless its comment says otherwise.
 * </ol>
 *
 * <p>There are no lambdas here, because Debian's dexer cannot translate them for Android.
 */
package org.lifeboat.app;
