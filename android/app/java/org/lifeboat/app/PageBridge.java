package org.lifeboat.app;

import android.content.Intent;
import android.net.Uri;
import android.print.PrintManager;
import android.util.Base64;
import android.util.Log;
import android.webkit.JavascriptInterface;
import android.webkit.WebView;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Prints and saves files, which a web view cannot do. web/app/shell.js calls it, on a thread of the web view's. */
public final class PageBridge {
  private static final String PRINT_JOB = "Lifeboat";

  private final MainActivity activity;
  private final WebView web;
  private final File draft;

  PageBridge(MainActivity activity, WebView web) {
    this.activity = activity;
    this.web = web;
    draft = new File(activity.getCacheDir(), "draft");
  }

  @JavascriptInterface
  public void print() {
    activity.runOnUiThread(new Runnable() {
      @Override
      public void run() {
        activity.getSystemService(PrintManager.class).print(PRINT_JOB, web.createPrintDocumentAdapter(PRINT_JOB), null);
      }
    });
  }

  /** Takes the next part of a file. A whole handover file could be more than Android lets an app hold in memory. */
  @JavascriptInterface
  public void writePart(String base64, boolean first) throws IOException {
    try (OutputStream out = new FileOutputStream(draft, !first)) {
      out.write(Base64.decode(base64, Base64.DEFAULT));
    }
  }

  /** Asks where to save the parts that have been written. */
  @JavascriptInterface
  public void saveAs(final String name) {
    activity.runOnUiThread(new Runnable() {
      @Override
      public void run() {
        Intent create = new Intent(Intent.ACTION_CREATE_DOCUMENT).addCategory(Intent.CATEGORY_OPENABLE);
        activity.launch(create.setType("application/octet-stream").putExtra(Intent.EXTRA_TITLE, name), MainActivity.SAVE);
      }
    });
  }

  /** Moves the file to the place that was chosen, or drops it if that is null. */
  void onPlaceChosen(final Uri place) {
    new Thread("save file") {
      @Override
      public void run() {
        boolean saved = place != null && copyTo(place);
        draft.delete();
        activity.say(saved ? R.string.saved : R.string.not_saved);
      }
    }.start();
  }

  private boolean copyTo(Uri place) {
    try (InputStream in = new FileInputStream(draft);
        OutputStream out = activity.getContentResolver().openOutputStream(place, "wt")) { // "w" may keep an old end
      byte[] buffer = new byte[64 << 10];
      for (int n = in.read(buffer); n >= 0; n = in.read(buffer)) {
        out.write(buffer, 0, n);
      }
      return true;
    } catch (IOException | SecurityException e) {
      Log.w(EngineService.TAG, "cannot save the file", e);
      return false;
    }
  }
}
