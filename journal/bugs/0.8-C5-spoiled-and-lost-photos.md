# C5: a photo is stored black or as noise, or its form is lost behind the camera

**Found by** reading other apps' public bug reports, and trying each here. **Fixed.**

- **Black.** A JPEG has nothing transparent, and an unpainted canvas becomes black. It is now painted white first.
- **Noise.** A browser that resists fingerprinting gives noise for a canvas. The app now paints a known colour and reads it back, and otherwise says which setting to change.
  A shift of up to 8 in 255 passes, since some browsers only nudge the lowest bits. Storing the file as it came would avoid the canvas, but would keep where it was taken, and be ten times the size.
- **The form.** Android ends an app that is behind the camera. Any form can be lost like that, so the rule is for all: when the app goes out of sight with something unrecorded, it notes the form's title and the time, and the next start says so.

We turned down bringing the form back. Its words and its patient would have to be stored outside the encrypted records, and an earlier release leaked typed notes in just that way.
The notice says "unless it is on the chart", because the app can be ended between the write and the removal of the note. A flat "not recorded" could have a dose given twice.

**Test:** `web/test/camera.test.js`. Its first three steps fail on 0.8.0.
