package org.lifeboat.app;

import android.Manifest;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.os.Handler;
import android.os.Looper;
import android.provider.MediaStore;
import android.webkit.PermissionRequest;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebView;

/** Gives the page what it asks for: the camera's live view for the scanner, a photo from the camera app, or a file. */
final class PageInputs extends WebChromeClient {
  /** The page reads a photo as soon as it is given one. After this long the unencrypted file is deleted. */
  private static final long KEEP_PHOTO_MS = 60 * 1000;

  private final Handler main = new Handler(Looper.getMainLooper());
  private final MainActivity activity;
  private PermissionRequest scanner; // waits for the permission, or is null
  private ValueCallback<Uri[]> photo; // waits for the permission and then the photo, or is null
  private ValueCallback<Uri[]> document; // waits for the file picker, or is null

  private final Runnable deletePhoto = new Runnable() {
    @Override
    public void run() {
      PhotoProvider.file(activity).delete();
    }
  };

  PageInputs(MainActivity activity) {
    this.activity = activity;
    deletePhoto.run();
  }

  @Override
  public void onPermissionRequest(PermissionRequest request) {
    scanner = request;
    askPermission();
  }

  @Override
  public boolean onShowFileChooser(WebView view, ValueCallback<Uri[]> chosen, FileChooserParams params) {
    if (!params.isCaptureEnabled()) {
      document = chosen;
      activity.launch(new Intent(Intent.ACTION_OPEN_DOCUMENT).addCategory(Intent.CATEGORY_OPENABLE).setType("*/*"), MainActivity.OPEN);
      return true;
    }
    main.removeCallbacks(deletePhoto);
    deletePhoto.run(); // so that the last patient's photo cannot be taken for this one
    photo = chosen;
    askPermission();
    return true;
  }

  /** Android answers without asking anyone if the permission has been given before. */
  private void askPermission() {
    activity.requestPermissions(new String[] {Manifest.permission.CAMERA}, MainActivity.CAMERA);
  }

  void onPermissionAnswered() {
    boolean allowed = activity.checkSelfPermission(Manifest.permission.CAMERA) == PackageManager.PERMISSION_GRANTED;
    if (scanner != null && allowed) {
      scanner.grant(new String[] {PermissionRequest.RESOURCE_VIDEO_CAPTURE});
    } else if (scanner != null) {
      scanner.deny();
    }
    scanner = null;
    if (photo != null && allowed) {
      // Android 18 no longer lets the camera app write to the address in EXTRA_OUTPUT unless these flags say so.
      Intent capture = new Intent(MediaStore.ACTION_IMAGE_CAPTURE).putExtra(MediaStore.EXTRA_OUTPUT, PhotoProvider.URI);
      capture.addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION | Intent.FLAG_GRANT_WRITE_URI_PERMISSION);
      activity.launch(capture, MainActivity.CAMERA);
    } else if (photo != null) {
      onPhoto(false);
    }
  }

  /** Takes the file that was picked, or null. */
  void onDocument(Uri picked) {
    if (document != null) {
      document.onReceiveValue(picked == null ? null : new Uri[] {picked});
      document = null;
    }
  }

  void onPhoto(boolean taken) {
    activity.revokeUriPermission(PhotoProvider.URI, Intent.FLAG_GRANT_READ_URI_PERMISSION | Intent.FLAG_GRANT_WRITE_URI_PERMISSION);
    main.postDelayed(deletePhoto, KEEP_PHOTO_MS);
    if (photo != null) { // null if Android closed the screens while the camera app was open
      photo.onReceiveValue(taken ? new Uri[] {PhotoProvider.URI} : null);
      photo = null;
    }
  }
}
