<?xml version="1.0" encoding="utf-8"?>
<!-- Autofill is off, since it would hand what staff type to another app. -->
<LinearLayout xmlns:android="http://schemas.android.com/apk/res/android"
    android:layout_width="match_parent"
    android:layout_height="match_parent"
    android:orientation="vertical"
    android:importantForAutofill="noExcludeDescendants">
  <TextView
      android:id="@+id/notice"
      android:layout_width="match_parent"
      android:layout_height="wrap_content"
      android:padding="16dp"
      android:background="#ffe08a"
      android:textColor="#000000"
      android:textSize="16sp"
      android:clickable="true"
      android:onClick="askForExemption"/>
  <WebView android:id="@+id/web" android:layout_width="match_parent" android:layout_height="0dp" android:layout_weight="1"/>
</LinearLayout>
