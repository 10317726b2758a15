//! The wiring of both roles: tasks, settings, HTTP server and metrics.
