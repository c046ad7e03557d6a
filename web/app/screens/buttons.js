// The buttons that open a patient's forms.
import { plainForm } from "../forms/plain.js";
import { descriptors, labelled } from "../kinds.js";
import { openWhenMade } from "../navigation.js";
import { careButton } from "../parts.js";
import { paperScreen } from "./paper.js";
/** @import { Screen } from "../navigation.js" */
/** @import { Chart } from "../types.js" */

/**
 * A button for each form whose descriptor puts it on a screen, in order among some others.
 * @param {Chart} chart
 * @param {"chart" | "trends" | "bar"} screen
 * @param {{ place: number, label: string, form: () => Screen | Promise<Screen> }[]} [others]
 */
export function formButtons(chart, screen, others = []) {
  const plain = descriptors().flatMap((descriptor) => {
    const { kind, form } = descriptor;
    const place = form?.buttons[screen];
    if (!form || place === undefined) return [];
    const rules = () => (kind === "referral" ? { next: paperScreen(chart.key) } : undefined); // it goes with the patient
    return { place, label: labelled(form.button ?? form.title), form: () => plainForm(chart, descriptor, rules()) };
  });
  return [...plain, ...others]
    .sort((a, b) => a.place - b.place)
    .map(({ label, form }) => careButton(label, () => openWhenMade(form)));
}
