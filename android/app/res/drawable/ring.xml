<?xml version="1.0" encoding="utf-8"?>
<!-- A lifebuoy for the status bar, which shows only an icon's outline. -->
<vector xmlns:android="http://schemas.android.com/apk/res/android" android:width="24dp" android:height="24dp" android:viewportWidth="24" android:viewportHeight="24">
  <path android:strokeColor="#ffffff" android:strokeWidth="5" android:pathData="M4,12 A8,8 0 1 0 20,12 A8,8 0 1 0 4,12 Z"/>
</vector>
