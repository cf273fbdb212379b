# Real tasks
