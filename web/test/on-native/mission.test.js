import "../mission.test.js";
