# A drawn schedule that ends with no roster anywhere

Open, and not shrunk. Seed 1103372 failed on bef5311e with "no server is stamping". Its story has no copying between phones.

The mission is closed, and a blank server is then started. In the log's last lines, the only phone that dials it is a revoked one whose roster is empty, and it is refused. If every other phone has erased itself by then,
no server could open a term, and the simulator demands the impossible. That has not been confirmed, so the check is unchanged.
