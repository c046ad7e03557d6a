// A long list opens with one screenful, since laying rows out is most of the time that it takes. The rest follow as it is scrolled.
import { t } from "../common/messages.js";
import { refresh } from "./navigation.js";
import { button } from "./parts.js";

const rowsAtATime = 16;

/** @param {number} firstRows */
export function growingList(firstRows) {
  const showMore = () => {
    list.rows += rowsAtATime;
    return refresh(true);
  };
  const endInView = new IntersectionObserver(([end]) => {
    if (!end?.isIntersecting) return;
    endInView.disconnect();
    void showMore();
  });
  const list = {
    /** How many to draw. */
    rows: firstRows,
    /** @param {number} left How many are not drawn. */
    end: (left) => left > 0 && button(t("board.show_more", { n: left }), showMore, "wide more"),
    /** @param {Element} screen It has just been drawn. */
    drawn(screen) {
      endInView.disconnect();
      const end = screen.querySelector(".more");
      if (end) endInView.observe(end);
    },
  };
  return list;
}
