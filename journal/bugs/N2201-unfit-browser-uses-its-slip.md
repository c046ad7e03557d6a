# N2201. An unfit browser used up its slip, and Firefox was late for a rebuild

**Found by** a model, in 0.8.0.

**Cause, fix and tests** are in [other browsers](../other-browsers.md), with one fault of Firefox that is not fixed.

The Android app also counted on a grant to the camera that Android 18 ends. It now asks for it, and the stand-in requires that.
