package org.lifeboat.app;

/** What the service tells the activity. It is passed in memory, since the address contains the engine's secret. */
final class EngineState {
  /** Where the screens are, or null while the engine is not running. */
  static String address;
  /** The string resource that says what the engine is doing. */
  static int message = R.string.starting;
  /** Called after each change, if it is not null. */
  static Runnable observer;

  private EngineState() {}

  static void set(String newAddress, int newMessage) {
    address = newAddress;
    message = newMessage;
    if (observer != null) {
      observer.run();
    }
  }
}
