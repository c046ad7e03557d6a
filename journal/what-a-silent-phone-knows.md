# What a silent phone knows

A silent phone put an order in doubt only if the order was older than the silence. But a phone that the server cannot hear may still hear colleagues, and an order can be retyped or dated ahead.

| Option | What is missed | False doubt |
| --- | --- | --- |
| Every silence doubts every order that has no later dose | Nothing | After an outage with no hub, phones at home doubt the first dose of each new order for a whole shift. A lost phone does so until it is written off. |
| Only orders that were written with no server | An order that a colleague carries from the server to a cut-off tent | Little |
| Those, and any order within 4 hours of a phone's falling silent in use | Such a carried order, after 4 hours | A flat battery doubts its ward's new orders for 4 hours |

The third was chosen, by reasoning: the first two were not measured. Four hours is how long a form already warns of a dose under no order.
In all three, a later dose ends the doubt. In the third, a retyped order goes by the one that was struck, however long the silence.
