mod bad_input;
mod commands;
mod fixture;
mod reads;
mod retention;
mod settings;
