import "../liveview.test.js";
