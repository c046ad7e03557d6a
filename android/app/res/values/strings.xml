<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="channel">Copying records</string>
  <string name="copying">Lifeboat is copying records</string>
  <string name="restricted">Lifeboat may not copy while this phone is locked. Tap here, and allow it to run in the background.</string>
  <string name="starting">Starting…</string>
  <string name="failed">Lifeboat has stopped, and is starting again. If this stays, tell whoever looks after the server.</string>
  <string name="no_key">Android will not give the key to this phone’s records. Restart the phone. Do not remove the app.</string>
  <string name="no_app">This phone has no app for that.</string>
  <string name="saved">The file is saved.</string>
  <string name="not_saved">The file was NOT saved.</string>
</resources>
