# What the fixes to pauses, acts, mirrors and doubts cost the main job

## The question

Those fixes changed terms, syncs, the planner, spreading and the doubt of doses. At full size, with its whole outage, does `ridgeback-wifi` still lose, double and reorder nothing, and is it any slower than `9993d0f5`?
The one machine at hand was busy with tests, and a drill's times mean little without a dozen quiet cores.
