# Records that a wrong clock has dated

**Problem.** The fold knew when a clock had jumped, and used its dates all the same (T24 to T27).

**Not redating.** A stamp can be hours after the care. A review tried redating by it, and a normal reading then hid a colleague's later NEWS2 9.

**Design.** `Record.TimeInDoubt` is true if only a wrong clock dates a record, and its stamp was not prompt. That includes one from an outage that `ClockCheck` has redated. Each reader takes the worse end of the range:

| Reader | Takes |
| --- | --- |
| A dose or an order, dated early | Ask if given, until a dose surely follows |
| A dose, an order or a task, dated late | Its stamp, if the phone doubted its own clock |
| Vital signs | The possible order with the highest flag. The last 8 such sets are tried, one at a time. |
| A transfusion | Its stamp |

The first three raise `clock`. It is one alert for each record that decides something, and not one for the chart, whose id would change, and lose its acknowledgement, each time that one record stopped mattering.

**What failed.** Leaving out every record that states its time of care failed the story `a-slow-clocks-stop-may-have-happened`. With no stamp, nothing says whether a stated time had come, so such orders are still doubted until they are stamped.

**Limit.** A clock that jumps forward looks like sleep. Until a stamp shows it, only a reader's clock can, and that is used for doses and tasks but not for the order of vital signs.
