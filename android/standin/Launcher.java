import javassist.*;

/**
 * Runs the app's classes on an ordinary Java machine, on a stand-in for Android.
 *
 * <p>Android's classes are loaded from the real android.jar, so a call that Android lacks fails to link here too. Their
 * bodies are replaced by a call to {@link Calls}. What each call does is our own reading of Android's documentation.
 */
public class Launcher implements Translator {
  public static void main(String[] args) throws Throwable {
    ClassPool pool = ClassPool.getDefault();
    addAndroid8(pool);
    Loader loader = new Loader(pool);
    loader.delegateLoadingOf("com.sun.jna.");
    loader.delegateLoadingOf("jdk.");
    loader.addTranslator(pool, new Launcher());
    loader.run("Owner", args);
  }

  /** Adds what the app uses of Android 8, since android.jar is Android 6's. */
  private static void addAndroid8(ClassPool pool) throws Exception {
    pool.makeClass("android.webkit.RenderProcessGoneDetail");
    CtClass channel = pool.makeClass("android.app.NotificationChannel");
    channel.addConstructor(CtNewConstructor.make("public NotificationChannel(String id, CharSequence name, int importance) {}", channel));
    CtClass manager = pool.get("android.app.NotificationManager");
    manager.addMethod(CtMethod.make("public void createNotificationChannel(android.app.NotificationChannel channel) {}", manager));
    CtClass context = pool.get("android.content.Context");
    context.addMethod(CtMethod.make("public abstract android.content.ComponentName startForegroundService(android.content.Intent intent);", context));
    CtClass builder = pool.get("android.app.Notification$Builder");
    builder.addConstructor(new CtConstructor(new CtClass[] {context, pool.get("java.lang.String")}, builder));
  }

  @Override
  public void start(ClassPool pool) {}

  @Override
  public void onLoad(ClassPool pool, String name) throws NotFoundException, CannotCompileException {
    if (!name.startsWith("android.") || pool.get(name).isInterface()) {
      return;
    }
    CtClass type = pool.get(name);
    addEmptyConstructor(type);
    if (type.getClassInitializer() != null) {
      type.removeConstructor(type.getClassInitializer());
    }
    for (CtConstructor constructor : type.getDeclaredConstructors()) {
      boolean empty = constructor.getSignature().equals("()V");
      constructor.setBody(empty ? "{}" : "Calls.answer(\"" + type.getSimpleName() + ".new\", $0, $args);");
    }
    for (CtMethod method : type.getDeclaredMethods()) {
      if (method.getName().matches("equals|hashCode|toString|finalize")) {
        type.removeMethod(method);
        continue;
      }
      String self = Modifier.isStatic(method.getModifiers()) ? "null" : "$0";
      method.setModifiers(method.getModifiers() & ~Modifier.NATIVE);
      method.setBody("return ($r) Calls.answer(\"" + type.getSimpleName() + "." + method.getName() + "\", " + self + ", $args);");
    }
    type.getClassFile().setAccessFlags(type.getClassFile().getAccessFlags() & ~Modifier.ABSTRACT);
    type.getClassFile().removeAttribute("InnerClasses"); // where a nested class is called abstract again
  }

  private static void addEmptyConstructor(CtClass type) throws NotFoundException, CannotCompileException {
    if (!type.getName().startsWith("android.")) {
      return;
    }
    addEmptyConstructor(type.getSuperclass());
    try {
      type.getConstructor("()V");
    } catch (NotFoundException e) {
      type.addConstructor(CtNewConstructor.defaultConstructor(type));
    }
  }
}
