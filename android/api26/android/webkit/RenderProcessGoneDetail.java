package android.webkit;

/** Names a class of Android 8 for the compiler, whose android.jar is Android 6's. It is not put in the APK. */
public abstract class RenderProcessGoneDetail {}
