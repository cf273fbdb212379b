# What a dense host spends on polling

With 830 light sandboxes a core, the governor, the meter and `memlimit.Watch` took 21% of a machine in `breadth`'s hold.
