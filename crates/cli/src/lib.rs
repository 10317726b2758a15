//! The quorumsync command.
