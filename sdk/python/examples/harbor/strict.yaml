# For `harbor run -e e2b`. Harbor scores a trial after any exception that it does not know, and these are faults of the cluster.
override_error_policy:
  SandboxException: &fault {should_grade: false, has_valid_reward: false}
  SandboxNotFoundException: *fault
  SandboxNotRunningException: *fault
  SandboxUnreachableException: *fault
  GuestUnresponsiveException: *fault
  RateLimitException: *fault
  ServiceBusyException: *fault
