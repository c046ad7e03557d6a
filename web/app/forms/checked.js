// A chart that may have lost records with its phones has a caution, until a clinician says that they have been through it.
// They say so on the chart itself, and never from a list.
import { t } from "../../common/messages.js";
import { refresh } from "../navigation.js";
import { careButton } from "../parts.js";
import { record } from "../record.js";
import { reason } from "../words.js";
/** @import { Alert } from "../types.js" */

/** @param {Alert} alert */
export const isUnchecked = (alert) => alert.kind === "unchecked";

/** @param {Alert} caution */
export function checkedButton(caution) {
  const form = crypto.randomUUID();
  return careButton(t("inbox.checked"), async () => {
    try {
      await record({ ...caution.entity, kind: "acknowledge", body: { alert: caution.id }, form });
      await refresh();
    } catch (error) {
      window.alert(reason(error));
    }
  });
}
