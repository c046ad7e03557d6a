package org.lifeboat.app;

import android.app.Activity;
import android.content.ActivityNotFoundException;
import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.view.View;
import android.view.WindowManager;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.WebSettings;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import android.widget.TextView;
import android.widget.Toast;
import java.util.Objects;

/** Shows the engine's screens. Closing it does not stop the engine. */
public final class MainActivity extends Activity {
  // What an answer from another activity, or from a question about a permission, is for.
  static final int NOTIFICATIONS = 1;
  static final int EXEMPTION = 2;
  static final int CAMERA = 3;
  static final int SAVE = 4;
  static final int OPEN = 5;

  private PageInputs inputs;
  private PageBridge bridge;
  private TextView notice;
  private WebView web;
  private String loaded; // the engine's address that the web view was given, or null

  private final Runnable showState = new Runnable() {
    @Override
    public void run() {
      showEngine();
    }
  };

  @Override
  protected void onCreate(Bundle saved) {
    super.onCreate(saved);
    getWindow().addFlags(WindowManager.LayoutParams.FLAG_SECURE); // or the list of recent apps would keep a picture of a chart
    setContentView(R.layout.main);
    inputs = new PageInputs(this);
    notice = (TextView) findViewById(R.id.notice);
    web = (WebView) findViewById(R.id.web);
    bridge = new PageBridge(this, web);
    WebSettings settings = web.getSettings();
    settings.setJavaScriptEnabled(true);
    settings.setDomStorageEnabled(true);
    settings.setAllowFileAccess(false);
    settings.setMediaPlaybackRequiresUserGesture(false); // for the scanner's view and the alarm's sound
    web.setWebViewClient(new Navigation());
    web.setWebChromeClient(inputs);
    web.addJavascriptInterface(bridge, "lifeboatShell");
    EngineState.observer = showState;
    requestPermissions(new String[] {"android.permission.POST_NOTIFICATIONS"}, NOTIFICATIONS);
  }

  @Override
  protected void onResume() {
    super.onResume();
    EngineService.start(this, null);
    web.onResume();
    showEngine();
  }

  @Override
  protected void onStop() {
    web.onPause(); // a page that is visible keeps the engine awake
    super.onStop();
  }

  @Override
  protected void onDestroy() {
    if (EngineState.observer == showState) {
      EngineState.observer = null;
    }
    web.destroy();
    super.onDestroy();
  }

  @Override
  public void onBackPressed() {
    if (loaded != null && web.canGoBack()) {
      web.goBack();
    } else {
      moveTaskToBack(true);
    }
  }

  private void showEngine() {
    String address = EngineState.address;
    notice.setText(getString(address == null ? EngineState.message : R.string.restricted));
    notice.setVisibility(address != null && Power.of(this).isExempt() ? View.GONE : View.VISIBLE);
    if (!Objects.equals(address, loaded)) {
      loaded = address;
      web.loadUrl(address == null ? "about:blank" : address); // another app could take a dead engine's port
    }
  }

  /** Asks to be left running while the phone is locked. The layout also calls this when the notice is tapped. */
  public void askForExemption(View tapped) {
    if (!Power.of(this).isExempt()) {
      launch(Power.of(this).exemptionRequest(), EXEMPTION);
    }
  }

  /** Starts another app's activity. If there is none, it says so, and the request counts as cancelled. */
  void launch(Intent intent, int request) {
    try {
      startActivityForResult(intent, request);
    } catch (ActivityNotFoundException e) {
      say(R.string.no_app);
      onActivityResult(request, RESULT_CANCELED, null);
    }
  }

  /** Shows a message for a few seconds. Any thread may call it. */
  void say(final int message) {
    runOnUiThread(new Runnable() {
      @Override
      public void run() {
        Toast.makeText(MainActivity.this, getString(message), Toast.LENGTH_LONG).show();
      }
    });
  }

  @Override
  public void onRequestPermissionsResult(int request, String[] permissions, int[] results) {
    if (request == NOTIFICATIONS) {
      askForExemption(notice);
    } else if (request == CAMERA) {
      inputs.onPermissionAnswered();
    }
  }

  @Override
  protected void onActivityResult(int request, int result, Intent data) {
    Uri picked = result == RESULT_OK && data != null ? data.getData() : null;
    if (request == CAMERA) {
      inputs.onPhoto(result == RESULT_OK);
    } else if (request == SAVE) {
      bridge.onPlaceChosen(picked);
    } else if (request == OPEN) {
      inputs.onDocument(picked);
    }
  }

  /** Keeps the web view on the running engine's pages. */
  private final class Navigation extends WebViewClient {
    private String historyOf;

    @Override
    public boolean shouldOverrideUrlLoading(WebView view, String url) {
      return !isEngines(url);
    }

    /** Forgets the pages of earlier engines, so that Back cannot lead to them. */
    @Override
    public void onPageFinished(WebView view, String url) {
      if (isEngines(url) && !loaded.equals(historyOf)) {
        historyOf = loaded;
        view.clearHistory();
      }
    }

    private boolean isEngines(String url) {
      return loaded != null && url.startsWith(loaded.substring(0, loaded.indexOf('/', "http://".length()) + 1));
    }

    /** Overrides a method of Android 8. Without it, Android kills the service when it reclaims the web view's memory. */
    public boolean onRenderProcessGone(WebView view, RenderProcessGoneDetail detail) {
      finish();
      return true;
    }
  }
}
