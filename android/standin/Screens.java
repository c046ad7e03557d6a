import android.app.Activity;
import android.content.*;
import android.net.Uri;
import android.os.*;
import android.provider.MediaStore;
import android.view.*;
import android.webkit.*;
import android.widget.*;
import java.io.*;
import java.nio.file.Files;
import java.util.*;

/** The activity, its web view, and the other apps that it calls. The web view draws nothing: the test plays the page. */
class Screens extends Calls {
  private static Activity activity;
  private static WebViewClient navigation;
  private static WebChromeClient chrome;
  private static Object bridge;

  static void install(File home) {
    ignores("Activity.onCreate", "Activity.onResume", "Activity.onStop", "Activity.onDestroy", "Activity.setContentView", "Window.addFlags",
        "WebSettings.setJavaScriptEnabled", "WebSettings.setDomStorageEnabled", "WebSettings.setAllowFileAccess",
        "WebSettings.setMediaPlaybackRequiresUserGesture", "WebView.onResume", "WebView.onPause", "WebView.destroy",
        "ContextWrapper.revokeUriPermission");
    gives("Activity.getWindow", (self, args) -> make(Window.class, null));
    gives("Activity.findViewById", (self, args) -> Services.resourceName("id", args[0]).equals("web") ? make(WebView.class, null) : make(TextView.class, null));
    does("Activity.runOnUiThread", (self, args) -> Services.post(0, ((Runnable) args[0])::run));
    does("TextView.setText", (self, args) -> of(self).put("value", args[0]));
    does("View.setVisibility", (self, args) -> show("notice", args[0].equals(View.VISIBLE) ? value(self) : "none"));
    gives("Toast.makeText", (self, args) -> make(Toast.class, args[1]));
    does("Toast.show", (self, args) -> show("toast", value(self)));

    gives("WebView.getSettings", (self, args) -> make(WebSettings.class, null));
    does("WebView.setWebViewClient", (self, args) -> navigation = (WebViewClient) args[0]);
    does("WebView.setWebChromeClient", (self, args) -> chrome = (WebChromeClient) args[0]);
    does("WebView.addJavascriptInterface", (self, args) -> bridge = args[1].equals("lifeboatShell") ? args[0] : null);
    does("WebView.loadUrl", (self, args) -> show("page", args[0]));
    gives("WebView.createPrintDocumentAdapter", (self, args) -> null);
    gives("PrintManager.print", (self, args) -> {
      show("printing", args[0]);
      return null;
    });

    does("Activity.requestPermissions", (self, args) -> Services.post(0, () -> activity.onRequestPermissionsResult((int) args[1], (String[]) args[0], new int[1])));
    gives("ContextWrapper.checkSelfPermission", (self, args) -> 0);
    does("PermissionRequest.grant", (self, args) -> show("granted", String.join(",", (String[]) args[0])));
    does("Activity.startActivityForResult", (self, args) -> Services.post(0, () -> runOtherApp((Intent) args[0], (int) args[1])));
    gives("WebChromeClient$FileChooserParams.isCaptureEnabled", (self, args) -> value(self));
    gives("Uri.parse", (self, args) -> make(Uri.class, args[0]));
    gives("Base64.decode", (self, args) -> Base64.getDecoder().decode((String) args[0]));
    gives("ContentProvider.getContext", (self, args) -> activity);
    gives("ParcelFileDescriptor.parseMode", (self, args) -> 0);
    gives("ParcelFileDescriptor.open", (self, args) -> make(ParcelFileDescriptor.class, ((File) args[0]).toPath()));
    gives("ContextWrapper.getContentResolver", (self, args) -> make(ContentResolver.class, null));
    gives("ContentResolver.openOutputStream", (self, args) -> new FileOutputStream(new File(home, (String) value(args[0]))));
  }

  static void open() throws Exception {
    activity = (Activity) make(Class.forName(Owner.APP + ".MainActivity"), null);
    invoke(activity, "onCreate", (Object) null);
    invoke(activity, "onResume");
  }

  static void close() throws Exception {
    invoke(activity, "onStop");
    invoke(activity, "onDestroy");
  }

  static void follow(String link) {
    show("link", navigation.shouldOverrideUrlLoading(null, link) ? "refused" : "followed");
  }

  static void scan() throws Exception {
    chrome.onPermissionRequest(make(PermissionRequest.class, null));
  }

  static void photograph() throws Exception {
    chrome.onShowFileChooser(null, chosen -> Services.post(0, () -> show("photo", Files.readString(value(photos().openFile(chosen[0], "r"))))),
        make(WebChromeClient.FileChooserParams.class, true));
  }

  static void pick() throws Exception {
    chrome.onShowFileChooser(null, chosen -> show("picked", value(chosen[0])), make(WebChromeClient.FileChooserParams.class, false));
  }

  static void print() throws Exception {
    invoke(bridge, "print");
  }

  static void save(String name, List<String> parts) throws Exception {
    for (int i = 0; i < parts.size(); i++) {
      invoke(bridge, "writePart", parts.get(i), i == 0);
    }
    invoke(bridge, "saveAs", name);
  }

  private static void runOtherApp(Intent intent, int request) throws Exception {
    show("asked", intent.getAction());
    boolean mayWrite = ((int) of(intent).getOrDefault("flags", 0) & Intent.FLAG_GRANT_WRITE_URI_PERMISSION) != 0; // as from Android 18
    if (intent.getAction().equals(MediaStore.ACTION_IMAGE_CAPTURE) && mayWrite) {
      Files.writeString(value(photos().openFile((Uri) of(intent).get(MediaStore.EXTRA_OUTPUT), "w")), "wound");
    }
    Intent result = new Intent().setData(make(Uri.class, of(intent).getOrDefault(Intent.EXTRA_TITLE, "referral")));
    invoke(activity, "onActivityResult", request, Activity.RESULT_OK, result);
    invoke(activity, "onResume");
  }

  private static ContentProvider photos() throws Exception {
    return (ContentProvider) make(Class.forName(Owner.APP + ".PhotoProvider"), null);
  }

  private static void invoke(Object target, String name, Object... args) throws Exception {
    var method = Arrays.stream(target.getClass().getDeclaredMethods()).filter(m -> m.getName().equals(name)).findAny().orElseThrow();
    method.setAccessible(true);
    method.invoke(target, args);
  }
}
