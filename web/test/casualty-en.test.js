import { test } from "node:test";
import { blastCasualty } from "./casualty.js";

test("a blast casualty goes from the gate to evacuation in under 180 taps, in English", (t) => blastCasualty(t, "en"));
