<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="org.lifeboat.app" android:installLocation="internalOnly">
  <uses-sdk android:minSdkVersion="26" android:targetSdkVersion="34"/>

  <uses-permission android:name="android.permission.INTERNET"/>
  <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE"/>
  <uses-permission android:name="android.permission.CHANGE_NETWORK_STATE"/>
  <uses-permission android:name="android.permission.CHANGE_WIFI_MULTICAST_STATE"/>

  <uses-permission android:name="android.permission.FOREGROUND_SERVICE"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE_CONNECTED_DEVICE"/>
  <uses-permission android:name="android.permission.POST_NOTIFICATIONS"/>
  <uses-permission android:name="android.permission.RECEIVE_BOOT_COMPLETED"/>
  <uses-permission android:name="android.permission.REQUEST_IGNORE_BATTERY_OPTIMIZATIONS"/>
  <uses-permission android:name="android.permission.WAKE_LOCK"/>
  <uses-permission android:name="android.permission.SCHEDULE_EXACT_ALARM" android:maxSdkVersion="32"/>
  <uses-permission android:name="android.permission.USE_EXACT_ALARM"/>

  <uses-permission android:name="android.permission.CAMERA"/>
  <uses-feature android:name="android.hardware.camera" android:required="false"/>

  <!-- A restored backup would be a clone of this phone. The engine is extracted so that it can be run as a program. -->
  <application
      android:label="Lifeboat"
      android:icon="@drawable/icon"
      android:theme="@android:style/Theme.DeviceDefault.Light.NoActionBar"
      android:supportsRtl="true"
      android:allowBackup="false"
      android:extractNativeLibs="true"
      android:networkSecurityConfig="@xml/network">
    <meta-data android:name="android.webkit.WebView.MetricsOptOut" android:value="true"/>
    <meta-data android:name="android.webkit.WebView.EnableSafeBrowsing" android:value="false"/>

    <!-- The only exported component. It reads nothing from the intent that starts it. -->
    <activity
        android:name=".MainActivity"
        android:exported="true"
        android:launchMode="singleTask"
        android:windowSoftInputMode="adjustResize"
        android:configChanges="orientation|screenSize|smallestScreenSize|screenLayout|keyboard|keyboardHidden|navigation|uiMode|locale|layoutDirection|fontScale|density">
      <intent-filter>
        <action android:name="android.intent.action.MAIN"/>
        <category android:name="android.intent.category.LAUNCHER"/>
      </intent-filter>
    </activity>

    <!-- Android allows a dataSync service only six hours a day. -->
    <service android:name=".EngineService" android:exported="false" android:foregroundServiceType="connectedDevice"/>

    <receiver android:name=".WakeReceiver" android:exported="false">
      <intent-filter>
        <action android:name="android.intent.action.BOOT_COMPLETED"/>
        <action android:name="android.intent.action.MY_PACKAGE_REPLACED"/>
      </intent-filter>
    </receiver>

    <provider android:name=".PhotoProvider" android:authorities="org.lifeboat.app.photo" android:exported="false" android:grantUriPermissions="true"/>
  </application>
</manifest>
