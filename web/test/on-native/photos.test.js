import "../photos.test.js";
